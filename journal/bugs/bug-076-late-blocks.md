# Bug 76: Some scenarios have late blocks

**Open.**

**Found by** the simulator's scenario files, corpus and sweep.

**How it shows, and the causes.** Figures are simulated, in ms.

| Case | Worst | Cause |
|---|---|---|
| `mesh/packet-loss` | about 1,550 | A long hop with loss takes three times its delay, and a chunk from Tokyo needs two of them |
| `hosts/1000/mesh-faults` | about 1,600 before bugs 204 and 219 were fixed, and within 60 of the deadline since, on either side | A restarted node has six connections of over 210 ms, all in slow start |
| `load/uneven-links` | about 1,550 | The announcement and the bytes alone take 1,482 at a distant node of 400 Mbit/s |
| The first block after a link falls to 10 Mbit/s | 1,725, with 1 of 16 seeds | Not traced |
| `failures/producer-restart` | 1,662, at every node | The producer is back 350 ms before its block, and P1 makes it wait 1 s for paused peers. With 60 nodes and none paused, the block still takes 1,545: it is signed 650 ms late, after the handshakes and replies of distant peers. A shorter wait would weaken P1 |
| `mesh/slow-servers` | 1,432 to 1,979 as unrelated changes altered the run, and 1,301 since [bug 274](bug-274-neighbors-corrupt-after-probe.md) | A fifth is faulty, and the median node needs about 1,330. The traced node received at 80% of its link up to 1,200, and waited 350 ms for its last 30 chunks. The preceding equivocation had ended by 200. No faulty rule was found |
| `processes/restarts-after-equivocation`, with real processes on two cores | a read ends up to about 50 after its limit, or a block takes 1,589, in 6 of 24 runs of four networks at once | Probably the 60 relays' load on those cores: all 16 runs of two networks at once pass. No other promise was broken |
| Corpus `mesh` 770000, with 40 nodes | 1,656 | Not traced |

[Open failures](../open-failures.md), [late blocks](../late-blocks.md) and [mesh priorities](../mesh-priorities.md) have further cases, and the failed attempts.

**Fixed so far.** [Bug 132](bug-132-slow-link-requests-twice.md) was one cause of late blocks at throttled nodes. The fixes of bugs 31 to 33 and 48 did not cure `mesh/packet-loss` (1,553 to 1,540).
In that file, a traced node waited 170 ms for nine last chunks from one distant peer, which is one retransmission. Two rules failed, over 12 blocks of seeds 1, 2 and 4 with a mean of 1,488:
a second request for each last chunk before any loss shows (1,465, and still three late blocks), and ignoring the duplicate budget for those chunks (1,506).
**The file's own seed is within a few ms of the deadline, so any change to the core can flip it.**
A limit on a node's padding over all its connections has not been tried.

**Tests.** `.ci/late-scenarios` marks the late files as expected failures. `failures/producer-restart`, `mesh/slow-servers`, `sentries/late-schedule-and-crash` ([bug 219](bug-219-stalled-witness-delays-next-block.md), fixed)
and `attacks/flood-replays` had been removed, and are restored with their seeds, up to the late block. `attacks/flood-replays` took 1,897 before the fixes below, and takes 961.

## A sweep of 2,000 seeds from 9100000

41 scenarios had a late block, and none broke another promise. Those that took over 3.5 s:

| Seeds | Worst | Cause |
|---|---|---|
| 9100031, 9100277, 9100573, 9100626, 9101437 | 27,015, and never at two nodes | [Bug 242](bug-242-cubic-on-long-lossy-path.md): CUBIC is configured on a long path with 0.1% loss, in a line or a ring. With `auto`, or without the loss, each block whose header is on time takes at most 1,522 |
| 9100077, 9100234, 9100838, 9101615, 9101655, 9101899, and probably 9100170 | 11,332 | A link is throttled: [bug 222](bug-222-link-falls-to-half-a-megabit.md) |
| 9100148 | 8,521, of which the header takes up to 8,000 | 16 MiB hold 128 bodies, there is no disk cache, and the headers are up to 160 blocks late. The witness is fetched again after its header. It passes with 256 MiB |
| 9100425 | 6,790 | The only path leads through the producer of a bogus commitment. After its invalid chunks, it gets one request at a time |

Seed 3002520 of [bug 41](bug-041-backlog-drains-slowly.md) delivers every block, but 726 of 2,142 are late, and the first 100 of those take up to 4.5 s. An earlier count of 101 was the length of the report's truncated list. It is a ring with 227 ms hops, loss, CUBIC and a block every 50 ms.
With `auto`, 8 are late and take up to 2.2 s, so most are due to CUBIC, as in bug 242. Those 8 are in flight while one node is paused, which turns the ring into a line.
Of the first 60 blocks with `auto`, four are late, three without loss, and none without the pause. The four are published within 310 ms before the pause.
Each node's request is parked toward the paused node, so the chunk goes the other way by offer, request and reply: 340 ms for each long hop instead of 114.
An attempt pushed a single chunk that arrived over 520 ms after its publish. The four late blocks became one, the eight four, and the whole seed's 851 became 539. It passes none of them, and duplicate pushes are charged to honest peers, so it was undone.
The whole seed is the expected failure `ring_of_long_lossy_paths_with_cubic_meets_the_deadline`. Its count varies with unrelated changes.
The expected failure `ring_of_long_paths_meets_the_deadline_while_one_node_is_paused` in `crates/simulator/tests/promises/links.rs` runs those 60 blocks.
That file also has expected failures for seeds 9100425 and 9100148, for private nodes whose busiest sentries crash (1,669), and for sentries with one core and a tunnel (1,690).

## Fixed: cases that passed by chance

| Case | Cause | Rule |
|---|---|---|
| `attacks/neighbors-withhold`, `attacks/neighbors-trickle-late` | The faulty nodes are half of the producer's region, and took their share of every honest uplink there. A traced node sent at its full rate for 700 ms, and received at a third of it | A peer whose request has expired, and that has served none for an eighth of the deadline, gets only an idle uplink. One reply or 3 s end that |
| The same, at the last node | Without duplicate budget, each request waits 375 ms before a second peer is asked, and at the end no useful chunks refill the budget. The one miss of 1,640 fits that, but was not reproduced in four seeds | The last thirty-second of the only live download keeps its short timeout, unless the downlink has a queue |
| Sweep seed 289 | Padding for restarted peers filled an uplink of 10 Mbit/s, ahead of that node's own requests: 1,703, now 1,271 | A node sends no large padding during its own live download |

The first block of `neighbors-withhold` with 333 nodes took 1,125 to 1,190 with three seeds, and 1,009 to 1,054 with the first two rules. With 20 tricklers among 100 nodes of 700 Mbit/s,
written after the rules, four blocks took 1,576 to 1,621 before and 1,295 to 1,410 after. At full size with the unseen seed 77, the two attack files take 1,172 and 1,282.

**Not kept.** Rejecting a request for a chunk that the same peer offers gained another 40 ms, but only against an adversary that makes that claim.

**Cost.** An honest node whose uplink is too slow to answer is served last by the peers that it has failed.

**Tests.** `tricklers-in-one-region` and `padding-beside-own-download` in `crates/simulator/tests/promises/regressions`, and the test in `crates/transfer/src/scheduler.rs`.

## A sweep of 10,000 seeds from 9200000

131 seeds were late, in 379 of 319,983 blocks, and none broke another promise. These were not traced, and have no test of their own:
9206908 (50 s, and one node never), 9202065 (37 s), 9207148 (15 s) and 9208940 (12 s), which all configure CUBIC, and 9206549 and 9201241 (11 s and 10 s, with throttled links).
