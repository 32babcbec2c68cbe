# A wait in a node's own host is not its peers' delay

## Problem

On [97](hosts-97.md) and [401](hosts-401-bounded.md) hosts, every late read was at a host with over 50% steal time, although it had stopped uploading. Two thirds of the nodes
were 25 to 57 ms slower than with 0.4.0, and nobody had split that among the changes. Every run also had a third more neighbors than a network has after its first minute.

Times are ms, for 60 MiB in six regions.

## Cause

A simulated host with 68% steal time fetched **half of the witness from other regions,** while its near neighbors offered every chunk that it lacked. Of its 290 open requests, 220 were at distant peers.
Replies waited 100 ms in the host, and the scheduler charged that to the peer. It allows a near peer a queue of 60 ms, so each had one batch. A distant peer's limit grows with its round trip, so those got the rest.
The node then waited up to 200 ms for its last chunks, on connections in slow start.

The first guess, also from the profile of real hosts that were idle for 30 to 55% of their time, was a window that is too short. Four times the window gained 19 of 1,214 in the simulator, and nothing on hosts.

## Decision

| Rule | Where |
|---|---|
| While frames wait for the host's cores, a reply's wait is not charged to its peer | `Links::has_host_queue`, `scheduler/server.rs` |
| The longest recent wait for a core, and not only the mean, explains a queue. It halves in 1.3 s | `link/src/links.rs` |
| The pacers make up for that wait, up to 80 ms | the same |
| A near neighbor that lags gets up to four replies in a turn. Any peer can claim that, so it ends at an eighth of the witness | `send_queue.rs` |
| A peer that is served last as a withholder also gets pushes last | the same |
| Offers are paced only while the node's timers are late. The exception for sentries is gone | `offer_pacer.rs` |
| Every node drops the substitute for a neighbor 3 s after that has returned, so a run is in the steady state from its first block | `strategy/src/swarm.rs` |
| A node dials up to half of a small region, instead of a quarter | the same |
| A sentry of several private nodes pushes a scattered chunk to one node of each region | the same |

## Simulated

Each rule is switched off alone, on seeds 11 to 13, which were not used for tuning. A cell is the mean of twelve blocks.
*Busy* has 97 hosts with tunnels, a tenth of them with 30 to 60% steal time. *Quiet* has 200 nodes without either.

| Without | Busy: last node | Its worst block | Last host under 30% | Quiet: last node | Control frames |
|---|--:|--:|--:|--:|--:|
| **(all rules)** | **1,209** | **1,382** | **900** | **763** | 1,218 |
| The host's queue | 1,289 | 1,781 | 925 | 763 | 1,218 |
| Long turns | 1,213 | 1,418 | 944 | 775 | 1,178 |
| Unpaced offers | 1,205 | 1,356 | 906 | 764 | 926 |
| The pacers' credit | 1,202 | 1,395 | 903 | 768 | 1,215 |

**The simulator shows no gain for the last two rules.** They were chosen on hosts.

| Steady state, last node | With the start's neighbors | Without | And half of a small region |
|---|--:|--:|--:|
| 18 nodes in three regions, 32 blocks: mean, worst | 821, 1,015 | 833, 1,006 | 808, 904 |
| 97 busy hosts, 8 blocks | 1,068 | 1,077 | |
| 97 hosts with sentries, 12 blocks | 937 | 928 | |
| 200 quiet nodes, 8 blocks | 798 | 788 | |

So only small regions had gained from the substitutes. Dialing 16 near nodes instead of 12, or 3.3 distant ones instead of 2.5, gained 19 at most, for up to 9% more frames.

In `last_sentry_of_two_private_nodes_keeps_its_uplink_for_them`, the other rules cost 25 to 50 and broke the limit of 1,350. That sentry spent 300 chunks on pushes, beside two copies for its private nodes.
With one push for each region, the two other seeds with a sentry as loaded gained 84 and 85, and three without one lost 2 to 25.

In `tricklers-in-one-region`, honest nodes spent 30% of their uplinks on pushes, most of them to tricklers. Passing those over took the mean of twelve blocks with other seeds from 1,421 to 1,370. It was 1,377 before all of these rules.

## 97 hosts

Virtual machines with 2 cores, as in [the earlier series](hosts-97.md). A temporary build read its rules from the environment.
First, two alternating runs of ten blocks for each row:

| Variant | Last node: median | Worst | 2/3 of nodes | Relay CPU | Mean read above 55% steal time |
|---|--:|--:|--:|--:|--:|
| Before, in the steady state | 1,367, 1,547 | 1,613, 2,702 | 890, 841 | 265, 256 | 1,171 |
| **The first two rules** | 1,129, 1,082 | 1,712, 1,398 | 849, 819 | 259, 247 | 1,020 |
| Those, and no paced offers at all | 1,101, 1,047 | 1,132, 1,198 | 825, 836 | 256, 249 | 1,000 |
| Those, without long rounds and batches | 1,386, 1,269 | 1,689, 1,625 | 894, 845 | 297, 286 | 1,101 |
| Those, and twice the windows | 1,140, 1,167 | 1,591, 1,611 | 858, 830 | 257, 254 | 1,027 |
| Those, and more pushes | 1,132, 1,319 | 1,309, 1,597 | 859, 838 | 257, 253 | 1,054 |
| Bare relay | 1,406, 1,419 | 1,638, 2,011 | 1,088, 1,096 | 196 | |

Steal time moves between runs, so the next build changed its rules with each block's height: 160 blocks in two runs, with three groups of variants in all combinations. A cell is the median of 30 to 80 blocks.

| Variant | 50% of nodes | 90% | Last node |
|---|--:|--:|--:|
| Paced offers | 789 | 854 | 1,080 |
| Paced only while timers are late | 782 | 837 | 976 |
| Never paced, and no longer interval for late timers | 788 | 833 | 998 |
| Paced only while late, rounds of 8 ms and batches of 8 | 800 | 848 | 1,014 |
| **Paced only while late, and the pacers' credit** | **776** | **820** | **937** |
| **A starved node's window of 80 ms** | 789 | 840 | 995 |
| The same, nothing from distant peers that a near one offers, and no expiry while its queue lasts | 785 | 835 | 969 |
| Those, with 200 ms; with 480 ms | 784; 782 | 837; 840 | 975; 1,016 |
| **Long turns** | 788 | 835 | 991 |
| Equal turns | 782 | 841 | 987 |

The standard error of a difference is about 15 for the quantiles and 45 for the last node. So unpaced offers gain about two standard errors, and the pacers' credit less than one. A third run of 60 blocks with producers on busy hosts
showed no gain from the credit: a producer with 60 to 80% steal time lacks the CPU time to use it. Long turns gained 10 ± 4 and 17 ± 9 at hosts with 35 to 50% steal time, and cost the median node 12 ± 4.

An estimate fell below 900 Mbit/s in 22 of 15,520 reads, and at one producer in 160 blocks, which had 78% steal time. On 401 hosts before these rules, it did in 412 of 17,159.

## A producer without spare neighbors

The steady state took a producer's ten spare neighbors, and two scenarios of 1,000 nodes became late. Each showed a dial that came too late. A cell is the block of the fault; the file's own seed is first.

| Scenario | Cause | Rule | Before | After |
|---|---|---|---|---|
| `failures/successive-neighbors` | All peers had failed by 510. Dead standby peers replaced the dead recipients and counted as members, so the second dial came at 901 | A repeated dial counts only the members that have proved to work | 1,626; 1,501; 1,923 | 1,245; 1,383; 1,218 |
| `attacks/neighbors-trickle-late` | A recipient's timeout follows the recent delays. Once all trickled, it grew from 205 to 440, and the dial came 430 after the attack began | It also dials when 96 acknowledged chunks have not spread for 120 | 1,657; 1,630; 1,355; 1,438; 1,655 | 1,385; **1,605**; 1,276; 1,380; **1,556** |

A first version of the second rule followed the recent delays too, and gained almost only at the file's own seed. Without faults, simulated busy hosts had at most one such chunk.
**That attack still makes a block late with two of five seeds.** The producer needs 300 to send the lost chunks again, and the farthest region 330 more to spread that burst.

## What failed

| Attempt (simulated) | Result |
|---|---|
| Charging no inbound delay to any peer | Loses the sender's own queue: the last node is 3 to 21 slower |
| Doing so whenever the downlink has a queue | `hosts/97/load-520-ms` took 2,361 instead of 2,133, with more duplicates. So the rule needs late timers too |
| Always serving the client with the fewest chunks | 19 to 23 faster at the last node, but peers that claim nothing would take the whole uplink |
| Offers twice as often | The mean read is 8 to 10 slower |
| A sentry rejects requests while its private nodes take the uplink | No change, and 16% more frames |
| The origin repeats a failed recipient's chunks at once, within the first copy | Ten corpus cases of attacks: mean 946 → 957, worst 1,401 → 1,331. Failures: no change |
| No wait for distant offers of the last 96 chunks | 946 → 952 with attacks, and 832 → 847 with failures |
| The origin also repeats widespread chunks | 23 slower when most of a region trickles |
| The same case: the origin compares near recipients only with each other; every request to an unproven peer is doubled | 9 and 8 faster, which is noise |

## What remains

**Hosts that lose two thirds of their time are still late.** On 97 hosts, 8 of the 160 blocks were, and 17 of the 60 with busy producers. The last node of each but one had at least 50% steal time, and most had sent nothing.
A simulated host needs 345 ms outside its pauses for a block, of which its tunnel alone needs 257. Only less CPU time for each byte can gain more there.

`tricklers-in-one-region` is late in about one block of ten with other seeds, before and after these rules. One chunk that only tricklers hold then reaches the honest nodes of their region from across the ocean.

**Tests.** `reply_that_waited_in_a_starved_host_does_not_shorten_the_queue_at_its_peer` in the scheduler, `nodes_keep_no_connections_from_the_failed_dials_of_their_start` in the simulator, two tests of waits for a core in `crates/link/tests/rates.rs`, and the test in `send_queue.rs`.
