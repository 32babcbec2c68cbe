# Fetches for roster members

## Problem

A stalled download asked every neighbor to fetch the witness. Each downloaded all of it, stalled, and asked its own neighbors. So one read cost a copy at every node, and an overload
sustained itself ([Mass restarts](mass-restarts.md#peers-fetch-what-a-stalled-node-reads)). In a roster of 60, one read of a witness that only its producer held made all 58 other nodes download it (virtual time).

That fetch is the only way through a fixed mesh. A roster member dials the holders itself, and needs help only with a holder that it cannot dial: a private node, an upstream peer, or a member behind a failed path.

## Options

Simulated: 60 nodes at 4.5% of the reference speed, 5 MiB, memory for three witnesses and no room on disk, and a fifth restarts. Seeds 1 to 8. Without the restart, duplicates make 1.17 copies, and the restarted nodes' reads must add 0.08.

| Rule | Downloaded copies | Worst block of a run, ms: median, and highest |
|---|--:|--:|
| Every neighbor fetches at once | 2.17 | 9,400; 14,398 |
| A member passes the request only to its private and upstream peers, and searches all after 3 s without progress | 1.41 | 3,700; 5,735 |
| The same after 6 s | 1.34 | 3,700; 5,875 |
| The same, on a later main | 1.34 | 5,400; 5,935 |
| **And old downloads share half of the memory** ([bug 571](bugs/bug-571-old-downloads-evict-each-other.md)) | **1.24** | **1,930; 2,442** |

All rows but the first also let a busy node dial the holders of an old witness for which it has no source. It used to act on one timeout in 15 s, and the neighbors' fetches hid that. This change was not measured alone.

- **The receiver decides.** It knows which of its peers the member cannot dial, and it sees the member's progress in its offers. The rule also holds against 0.5.0 and against a hostile member, and no frame changes.
- **3 s were too short.** Twelve readers shared one busy producer, and some got no chunk for that long. Their neighbors then fetched from the same producer.
- **A trickle never starts the full search,** because each chunk restarts the 6 s. The reader still dials all members in turn, and each asks its private peers. This ends [bug 353](bugs/bug-353-slow-holder-makes-all-nodes-fetch.md) in rosters.
- **The first version passed on a plain query,** which an inner sentry does not answer for its private node: that read took over 20 s. Passing on the request itself would let a private node ask its other sentries, which ask their neighbors, as before.
  So a private node treats its sentries as members too.

| Not built | Why not |
|---|---|
| No search at all for a member | A holder behind a failed path would be unreachable |
| A delay at the sender | A gateway would get every old read of its followers that much later, and a peer of 0.5.0 would still make its neighbors fetch |
| A frame that finds a route before any download | It would also serve meshes. But a route is an unproven claim, which needs timeouts and a fallback to the present rule, and its search still crosses every link |

## Real processes

One machine with 32 AMD EPYC virtual cores that ran nothing else, builds without LTO. The network is that of [Mass restarts](mass-restarts.md), with 14 blocks; the restarted fifth returns just before block 8, counted from 0.
0.5.0 and `2242c283` ran alternately, three times each. The new side includes all other changes between them. The rows for 700 and 880 are from one such machine, and the others from a second.

| Relays | Build | Late blocks | Worst block, ms | On time again from block | Downloaded copies | CPU ms per block |
|--:|---|---|---|---|---|---|
| 700 | 0.5.0 | 0; 0; 0 | 1,367; 1,434; 1,118 | | 1.65; 1.45; 1.23 | 61; 56; 51 |
| 700 | New | 0; 0; 0 | 1,110; 1,114; 1,164 | | 1.09; 1.09; 1.09 | 49; 48; 50 |
| 780 | 0.5.0 | 6; 2; 1 | 2,284; 1,782; 1,705 | never; 11; 10 | 1.52; 1.39; 1.41 | 75; 57; 57 |
| 780 | New | 1; 0; 0 | 1,521; 1,310; 1,304 | 9 | 1.09; 1.09; 1.09 | 49; 48; 49 |
| 880 | 0.5.0 | 6; 4; 4 | 2,493; 2,546; 2,194 | never | 1.62; 1.62; 1.43 | 62; 59; 57 |
| 880 | New | 1; 1; 2 | 1,688; 1,520; 1,582 | 9; 9; 11 | 1.09; 1.09; 1.09 | 47; 46; 48 |
| 980 | 0.5.0 | 8; 6; 6 | inf; 16,679; 19,782 | never | 1.89; 1.98; 1.65 | 89; 82; 70 |
| 980 | New | 5; 3; 6 | 2,197; 2,425; 3,498 | 12; 11; 13 | 1.09; 1.09; 1.09 | 48; 48; 50 |

In the first run of 0.5.0 on the second machine, the host took 20 core-seconds; in the others, under 2.

**The target** was no late block at the smallest size at which 0.5.0 is late, and with a quarter more, delivery of every block and recovery within five. The second part holds.
The first is missed at 780 by one read in three runs, by 21 ms. On a slower machine, 0.5.0 was on time with 600 relays and late with 700; the first rule alone was on time with 700 in a later single run.

What stays late is mostly block 8, which coincides with the restarted nodes' handshakes and reads, and late nodes wait for a core. The CPU time after the restart was not profiled again.
The last node of later blocks is often an earlier producer. It alone holds the missed witnesses, since the disks have no room, and every restarted node now dials it.
With 1,000 relays and the first rule alone, that node took up to 11.6 s while two thirds were on time (one run).

## Cost

A witness that neither its expected holders, the archives nor a neighbor has is found later. With one holder among 250 members, six reads took 8 to 12 s (virtual time); two others found it at a connected peer at once.
The neighbors' search covers two hops and begins with the reader's fifth request, after 7.6 s. A member that cannot dial the holder waits as long. That search still makes the reader's neighbors download the witness.

## Further hops and further reads

The rule above stopped after two hops ([bug 572](bugs/bug-572-search-stops-after-two-hops.md)), and delayed every witness again ([bug 573](bugs/bug-573-every-read-repeats-search-delay.md)).
A download for a member now lasts until its neighbors search too. That happens once in two minutes for each witness, because searches for a lost witness otherwise restart each other: without that limit, 40 members sent 79,306 requests between 90 s and 220 s after the last read (virtual time).

| Not built | Why not |
|---|---|
| A timer at the receiver | It would also fire for a member that has meanwhile found a holder |
| Keep the download open while its client renews the request | Two nodes can be each other's clients |
| A mark on the requests of a search | It would remove the 8 s for each hop, and [bug 575](bugs/bug-575-reader-without-dials-waits.md), but needs a wire extension |

## What is left

- In a fixed mesh, every node that a search reaches downloads the witness ([bug 49](bugs/bug-049-traffic-beyond-the-cap.md#searches-open)).
- Each sentry among a stalled reader's neighbors downloads a witness that its own private node holds.

**Tests.** `crates/protocol/tests/rules/rare_witnesses.rs` and `tools/simulator/tests/promises/restarts.rs`.
