# Bug 76: Some scenarios have late blocks

**Open.**

**Found by** the simulator's scenario files, corpus and sweep.

**How it shows, and the causes.** Figures are simulated, in ms.

| Case | Worst | Cause |
|---|---|---|
| `mesh/packet-loss` | about 1,550 | A long hop with loss takes three times its delay, and a chunk from Tokyo needs two of them |
| `hosts/1000/mesh-faults` | about 1,600 | A restarted node has six connections of over 210 ms, all in slow start |
| `load/uneven-links` | about 1,550 | The announcement and the bytes alone take 1,482 at a distant node of 400 Mbit/s |
| The first block after a link falls to 10 Mbit/s | 1,725, with 1 of 16 seeds | Not traced |
| `failures/producer-restart` | 1,662, at every node | The restarted producer's announcement leaves 700 ms late, probably because its catch-up waits for paused peers |
| `sentries/late-schedule-and-crash` | 1,725, at four nodes | The three latest each got the whole witness from a single peer. Why that took so long was not traced |
| `mesh/slow-servers` | 1,559 at three nodes; 1,854 at all before the fixes below | Not traced. The block follows an equivocation, and the busiest nodes begin to corrupt during it |
| Corpus `mesh` 770000, with 40 nodes | 1,656 | Not traced |

[Open failures](open-failures.md), [late blocks](late-blocks.md) and [mesh priorities](mesh-priorities.md) have further cases, and the failed attempts.

**Fixed so far.** [Bug 132](bug-132-slow-link-requests-twice.md) was one cause of late blocks at throttled nodes. The fixes of bugs 31 to 33 and 48 did not cure `mesh/packet-loss` (1,553 to 1,540).
In that file, a traced node waited 170 ms for nine last chunks from one distant peer, which is one retransmission. Two rules failed, over 12 blocks of seeds 1, 2 and 4 with a mean of 1,488:
a second request for each last chunk before any loss shows (1,465, and still three late blocks), and ignoring the duplicate budget for those chunks (1,506).
**The file's own seed is within a few ms of the deadline, so any change to the core can flip it.**
A limit on a node's padding over all its connections has not been tried.

**Tests.** `.ci/late-scenarios` marks the six files as expected failures. The last three and `attacks/flood-replays` had been removed, and are restored with their seeds,
up to the late block. No fix was tried for those three. `attacks/flood-replays` took 1,897 before the fixes below, and takes 961.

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
