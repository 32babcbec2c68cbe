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

One machine with 32 AMD EPYC cores: 700 relays, the smallest size at which 0.5.0 is late, are on time.

## Cost

A witness that neither its expected holders, the archives nor a neighbor has is found later. With one holder among 250 members, six reads took 8 to 12 s (virtual time); two others found it at a connected peer at once.
The neighbors' search covers two hops and begins with the reader's fifth request, after 7.6 s. A member that cannot dial the holder waits as long. That search still makes the reader's neighbors download the witness.

## What is left

- In a fixed mesh, every node that a search reaches downloads the witness ([bug 49](bugs/bug-049-traffic-beyond-the-cap.md#searches-open)).
- Each sentry among a stalled reader's neighbors downloads a witness that its own private node holds.

**Tests.** `crates/protocol/tests/rules/rare_witnesses.rs` and `tools/simulator/tests/promises/restarts.rs`.
