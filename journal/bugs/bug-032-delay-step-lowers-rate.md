# Bug 32: A longer path or a stopped clock lowered the rate for up to 20 s

**Found by** a language model testing delivery.

**How it showed.** A producer's one-way delay rose from 5 to 50 ms, or its clock stopped during a pause of 0.3 s. The next ten blocks of 60 MiB took up to 16 s.

**Cause.** The base delay is the minimum of 10 to 20 s, so every peer reported the step as a queue. The rate fell every 60 ms, and nothing checked that the queue got shorter.

**Fix.**

- A negative round trip shows a step of a clock. What one direction has lost is added to the other at once (`link/delay.rs`).
- A lowest delay of at least 20 ms that recurs in three periods, over more than a round trip, becomes the base delay if it cannot be this node's queue: the node was idle,
  or its load fell by 30%, or a chunk took no longer than a small frame, or the opposite direction had an equal step (`link/plateau.rs`). If most peers show such a step, the reductions of the rate are undone.
  During a download, both a chunk and a small frame must have had that delay. An outbound step needs most peers or an equal inbound step, and is not looked for while the downlink is slow.
- A connection in slow start now votes if it sees no queue and no other connection votes. After a step, the longer round trip put every connection back into slow start, and without any vote
  a lowered rate stayed where it was for the whole upload.

The simulator has the new faults `delay_paths` and `pause_clock`, and its TCP follows a changed round trip. The table has the block at the step and the next one, in ms
(simulated: 8 nodes of 1 Gbit/s, 60 MiB, a round trip of 10 ms before the step).

| Step, one way | CUBIC, before | CUBIC, after | BBR, after |
|---|---|---|---|
| 45 ms at the producer | 16,318; 15,214 | 1,922; 938 | 792; 656 |
| 45 ms at a validator | 15,107; 13,892 | 3,251; 1,289 | 1,290; 750 |
| 150 ms at the producer | 34,968; 27,058 | 5,535; 6,000 | 1,692; 901 |
| 150 ms at a validator | 25,475; 26,848 | 9,937; 10,189 | 4,070; 2,801 |

**Failed attempts.** Requiring the same delay in consecutive periods left a validator with CUBIC at 14,197, because its small windows add a round trip to some frames.
Counting only the steps of one period never gave a majority where connections detected the step at different times.
The first version took the full queue of a link of 10 Mbit/s for a step, at that node and at its peers. Blocks of 256 KiB then took up to 3,684 instead of 520.
Always counting the votes of connections in slow start made sweep seed 74, which has throttled nodes, take 2,103.

**Cost.** A constant queue of other traffic counts as path delay until it drains once. On an overloaded link of 10 Mbit/s, 3 of 24 blocks of 256 KiB
took 812 to 1,224, where all took under 580 before. On 18 corpus cases of 40 nodes from seed 770000, the first version of the fixes for bugs 31 to 33 and 48 moved no
family's median by more than 4%. The lowest goodput under overload went from 0.86 to 0.87 (link) and from 0.73 to 0.74 (CPU).

**Tests.** `pause_that_stops_the_clock_does_not_throttle_the_producer`, `longer_paths_do_not_throttle_the_producer` and `longer_paths_do_not_throttle_a_validator` in
`crates/simulator/tests/estimates.rs`, and `crates/transfer/src/link/tests.rs`.

## Second fix

A trace of the validator showed three more causes.

| Cause | Rule |
|---|---|
| The step itself stopped the traffic, so the load could not fall any further, and the step took over a second to detect | A link with a standing queue delivers at a constant rate. An inbound delay that recurs while the throughput varies by half is a step |
| While TCP's window suits the shorter path, no chunk has the delay of the small frames. The outbound step then waited for the downlink's estimate | A recurring inbound delay that the idle outbound direction has too is a step in both. A step confirms an equal one in the other direction at once |
| A path below 8 ms got CUBIC for the life of the connection, with a window that had left slow start | Once the round trip has grown by 40 ms, the core tells the driver to select or restart BBR. CUBIC returns with the short path. A configured algorithm stays |

The block at the step and the next one, in ms: the worst of at least three seeds (simulated: 10 nodes of 1 Gbit/s, 60 MiB, default settings).
The runs after the fix skipped the catch-up at the start to save CPU time, as did most runs of reduced copies for bugs 76, 77 and 151.

| A validator's round trips | Before | After |
|---|---|---|
| 2 to 62 ms | 7,417; 10,350 | 1,444; 753 |
| 2 to 92 ms | 4,926; 3,122 | **2,061**; 809 |
| 2 to 162 ms | 8,360; 7,368 | **3,785**; **2,769** |
| 10 to 310 ms | 4,622; 3,213 | **3,203**; **1,809** |

With real processes on a machine with a load of 120 on 20 cores, a step of 45 ms at the producer left every block on time. At a validator, three of ten blocks took 1.6 to 2.3 s, and at most 1.44 s
with the long path from the start. In a traced run the estimates stayed at the full rate after the step. That case has not been repeated on an idle machine.

**Still open.** The windows open only as fast as slow start allows, and a sender needs up to a second to detect the step of a peer that sends it little.
With 310 ms from the start, blocks take 1,273 to 1,549. With `congestion_control = "cubic"`, recovery from a large step still takes many blocks.

A trace of the step from 2 to 162 ms (3,903; 2,499) shows two parts. For 2.1 s the step is undetected on most connections, and the downlink's estimate falls to 2 MB/s: up to then,
a link that has become very slow gives the same samples. Slow start then needs 1.4 s to fill the link. So the block at the step would be late even with instant detection. No further change was tried.

**Tests.** `short_paths_that_lengthen_do_not_delay_the_next_block` in `estimates.rs`, two tests of steps in `link/tests.rs`, and
`lengthened_path_gets_the_congestion_control_of_a_long_one` in `crates/relay/src/transport/socket.rs`. Four expected failures in `estimates.rs` show the rest.

## Later

The [rate controller](../rate-controller.md) replaced `plateau.rs` and its tests, and has the current figures.

## Third attempt

A trace of the step from 2 to 92 ms showed a further cause after the detection. The replies from before it had made each peer look slow, so the node kept about one request open at each for 800 ms.
One chunk in flight opens no congestion window, and gives another slow sample. Rule A discards a peer's estimate when its path lengthens, and ignores the replies to earlier requests.

Simulated, 10 nodes, 60 MiB, seeds 101 to 116, which no rule was designed on. The mean of the block at the step and of the next one, in ms:

| Rule | 2 to 92 ms | The same without slow start after idle | 2 to 162 ms | 10 to 310 ms |
|---|---|---|---|---|
| None | 2,317; 836 | 1,302; 734 | 4,079; 2,611 | 2,943; 1,675 |
| **A. The peer's estimate is discarded** | 1,992; 787 | 1,124; 733 | 3,892; 2,347 | 2,943; 1,587 |
| B. The downlink's configured rate returns once a third of the paths have lengthened | 1,788; 763 | 1,138; 736 | 3,687; 2,122 | 2,819; 1,530 |
| C. The connection counts as in slow start again | 2,007; 764 | 1,212; 734 | 3,783; 2,239 | **3,052; 1,879** |
| All three | 1,645; 774 | 1,057; 734 | 3,400; 1,819 | 2,783; 1,576 |

**None is in the code.** A loses nowhere, but was checked with all scenarios only beside [other rules](../backlog-beside-live-blocks.md), which made one late. That entry names the commit. B gains most, but the full queue of a slow link can also pass for a longer path: in `producer-among-slow-links` with 16 seeds, 22 blocks were late with all three rules, 10 without B, and 11 with none.
C loses at the largest step.

**Still open.** Even if the downlink's rate never falls, the first column takes 1,744 (seeds 1 to 8). The windows have decayed while idle, CUBIC hardly grows them until the sender detects the step after 300 to 600 ms,
and slow start then needs about six round trips. With the packaged sysctl settings the windows do not decay, and the smaller step is on time.
