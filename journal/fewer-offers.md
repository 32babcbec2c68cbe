# Fewer offers, and a starved node that stays starved

## Problem

On [500 hosts](hosts-500.md), the last node of a block had over 50% steal time, and a relay used 1.18 times the bare relay's CPU time. A control frame costs about as much in a host's tunnel as in its relay.
On 100 hosts, a starved one still uploaded 0.1 to 0.5 copies, because its state ended with each block that went well.

Times are ms. Unless stated, figures are **simulated:** 100 nodes in six regions with tunnels, 60 MiB every 2 s, and 11 to 13 hosts with 30 to 68% steal time. Counts are for one node and block.

| Frames received for 960 chunks | Requests | Distant offers | Near offers | Heartbeats | Announcements | Duplicates |
|---|--:|--:|--:|--:|--:|--:|
| A healthy node | 374 | 280 | 218 | 48 | 39 | 38 |
| Afterwards | 365 | 137 | 79 | 46 | 39 | 42 |
| A host with 68% | 19 | 120 | 133 | 44 | 39 | 17 |
| Afterwards | 12 | 78 | 90 | 43 | 39 | 8 |

## Healthy nodes

Each request and chunk carries its sender's offers, so separate ones matter only while few of those flow. *The middle* is more than 30 ms of link time from both ends of a download. Seeds 1 to 6:

| Option | Control frames | Relay CPU | Mean read | With a fifth failing: last node |
|---|--:|--:|--:|--:|
| None | 974 | 169 | 790 | 973 |
| **Twice the interval in the middle** | **695** | **160** | **790** | **975** |
| Three times | 634 | 158 | 791 | 987 |
| Three times, and twice for distant peers at the ends | 616 | 158 | 790 | 997 |
| Five times | 624 | 158 | 812 | |
| Three times, and no request for one chunk in the middle | 590 | 157 | 796 | |
| Three times, rounds of 8 ms and batches of 8 | 587 | 154 | 818 | |
| Distant offers take turns in the middle; all offers do | 838; 817 | 164; 163 | 790; 790 | |
| The former, and only rare chunks are news | 826 | 164 | 790 | |
| The former, and a holder with many chunks is preferred | 831 | 164 | 789 | |
| The former, and no request for fewer than three chunks | 803 | 163 | 798 | |

[Doubling every interval](transfer-units.md#control-frames) had cost 15 to 20, so that cost was at the ends. Reports to an origin, cancellations and fixed meshes keep their intervals.
Requests resisted every attempt: a holder has only two new chunks when it is asked.

**Lookups are not the cost that the first trace suggested.** There are none unless an announcement is 200 ms behind its header. Behind a producer with 68% steal time and slow cores, lookups and catch-up queries were 106 of 1,840 frames.
A first query after 600 left 19, and gained no time (last node 3,530 against 3,560, nine seeds). It would delay a node that has really missed the announcement, so it was not kept.

## Starved nodes

Each row adds to the one above, on seeds 1 to 6. A cell is the mean read and the host's CPU time.

| Change | Healthy | 55% | 68% |
|---|--:|--:|--:|
| None | 793, 859 | 993, 535 | 1,234, 459 |
| Twice the interval in the middle | 792, 827 | 991, 513 | 1,226, 450 |
| It offers five times less often itself, which replaces the rule for peers that are ahead | 794, 826 | 984, 505 | 1,224, 446 |
| It asks no distant peer while near ones are fast enough | 793, 826 | 987, 503 | 1,219, 443 |
| A lag with very late timers counts for 12 s | 804, 832 | 966, 455 | 1,212, 428 |
| "Fast enough" is 30% of the downlink, not all of it | 804, 833 | 965, 455 | 1,207, 428 |
| Near peers offer to it as often as usual at the ends of their downloads | 803, 832 | 953, 459 | 1,186, 432 |
| **The lag counts only while the timers stay late** | **795, 828** | **953, 473** | **1,190, 435** |
| The floor | | 748 | 937 |
| **Seeds 21 to 28: before** | 790, 857 | 985, 547 | 1,238, 462 |
| **Afterwards** | 793, 825 | 952, 484 | 1,204, 434 |

The last rule keeps a process that was paused once from shedding its uploads for 12 s. It has to be selective: **the swarm is bound by its uplinks,** and with a fifth of the nodes starved for good, healthy ones were 38 slower.
So an earlier lag also counts only while under a quarter of the neighbors are starved. With 45 to 55% steal time on every host, the last node takes 1,744, and took 1,750.

Only replies prove that near peers are fast, so those that offer everything and send little do not keep a node from distant ones. No frame has changed, and a peer of 0.5.0 only offers more often.

**One machine** under other load, ten relays behind links of 1 Gbit/s, eight blocks, three alternating runs against `b4c6ffc7`. One relay shared its core with eleven busy loops. The new build also has an hour of other fixes.

| Build | That relay's upload in each block, MiB | Its download: median | Its CPU time | The others' download |
|---|---|--:|--:|--:|
| Before | 20 0 0 0 22 23 3 20; 23 5 26 0 16 15 18 6; 30 6 18 29 1 24 11 9 | 710, 746, 760 | 83, 83, 86 | 656, 711, 705 |
| Afterwards | 38 35 28 0 0 0 0 0; 42 32 39 16 3 0 0 0; 27 0 0 0 0 0 0 0 | 712, 732, 719 | 73, 78, 83 | 652, 717, 655 |

So the state now lasts once it is reached. The times differ by less than their noise, and ten relays send too few separate offers to show that change. No run on real hosts has compared these rules.

## What failed

| Attempt | Result at 68% |
|---|---|
| Three times the window and the queues, in batches of 16 | 15 slower |
| Twice the window and the queues, refilled at once | 9 slower |
| Batches of 24, and a window that is refilled less often | A third fewer requests, and 20 slower |
| Half as many offers again | A twentieth fewer frames, and no faster |
| Its offers count after 200 ms, not 80 | 3 chunks less upload |

**The guess was that a few peers with a deep window would bring it near the floor.** They cannot: its tunnel is already busy in the middle of a block. Of the 80 to 90 ms of running time above the floor,
27 are idle during the first sixth, when its region has few chunks; 11 in the middle; 11 at the end; 25 are lost to its other threads; and 13 are control frames. At 68%, each counts three times.
So a subscription to a few peers, which needs a new frame, was not built: it could remove only part of the last term.

## What remains

The mean read at 68% is 1.24 floors. In `receiver_with_much_steal_time_meets_the_deadline`, the floor itself exceeds the deadline in 6 of 64 blocks, so that test still fails.
A node's first block after its host became busy is unchanged: only a lag tells it from a network in which every host is busy.
