# A producer's load does not depend on the roster

## Problem

A producer scattered to two fifths of the roster, took offers from all of those every 45 ms, and scanned them for every chunk.
On [401 hosts](hosts-401.md), busy producers with 400 recipients caused 310 late reads, and with 64 they caused 3. In the [simulator](steal-time.md#the-baseline),
a slow producer received 9.4 times the frames at 1,000 nodes as at 100, and at 3,000 nodes no block arrived. A plain cap of 64 took 4.5 s when those recipients paused.

Times are ms at the last node, for 60 MiB in six regions, and simulated unless stated. A pair is one block from Frankfurt and one from Tokyo. Differences below 40 are noise.

## Two designs

| | A: few recipients (chosen) | B: many recipients, few reporters (`0bac8ca`) |
|---|---|---|
| Connections of the sample | 96 | 256 |
| Get chunks | 24 to 48, drawn for each witness | all |
| Report every new chunk | the same | 24 |
| The others | are on standby, and send nothing | acknowledge their own chunks |

Both replace failed recipients, dial further nodes after 16 failures, and have the second push. Both were measured on top of `de491fb`, with a seed that was not used for tuning.
*Host CPU* includes the kernel's and the tunnel's cost for each burst and its acknowledgement. The simulator's TCP has segments of 1,448 bytes, slow start and the restarts of BBR.

| Scenario | A | B | Frames at the producer: A | B | Its host CPU: A | B |
|---|--:|--:|--:|--:|--:|--:|
| 1,000 nodes | 841, 921 | 829, 913 | 1,279, 1,393 | 3,736, 4,209 | 273, 350 | 368, 461 |
| The same, slow producers | 1,126, 1,219 | 1,250, 1,288 | 1,534, 1,477 | 5,678, 5,627 | 1,455, 1,669 | 2,229, 2,481 |
| …the 90th percentile of the last region | 922, 918 | 1,134, 1,115 | | | | |
| 800 nodes, 160 peers of the producer pause | 1,095 | 1,169 | 1,434 | 3,609 | 424 | 495 |
| …acknowledge and forward nothing | 1,160 | 1,060 | 2,847 | 6,671 | 471 | 595 |
| …claim every chunk | 1,121 | 1,162 | 2,453 | 7,673 | 444 | 651 |

Those 160 are all of A's peers, and about half of B's. At 400 nodes, the loss of a fifth with the producer's region took 1,010 and 1,001 with A, and 1,073 and 1,133 with B.

**Why B loses.** With nearly every chunk for another peer, each costs a write, a burst and an acknowledgement of its own. Its 256 connections also need announcements, heartbeats and final offers.
B was not tuned: batched acknowledgements would save at most 960 frames, which leaves twice A's. And a recipient with four chunks is never found to be faulty before its share is spent.

**Real processes,** one machine: 200 relays in network namespaces with 1 Gbit/s, six blocks of 8 MiB, on 8 cores that they saturate. The old code and A alternated, and B ran afterwards. Each cell has three runs.

| At the producer, for each block | Old (`5852316`) | A | B |
|---|--:|--:|--:|
| Frames received during the first copy | 240, 220, 253 | 118, 112, 145 | 248, 292, 289 |
| TCP segments received | 2,873, 2,645, 2,875 | 2,202, 1,969, 2,076 | 2,663, 2,675, 2,871 |
| TCP segments sent | 21,978, 19,934, 22,949 | 26,571, 21,812, 24,163 | 22,589, 23,494, 23,206 |
| CPU time of the relay | 124, 114, 120 | 126, 126, 116 | 123, 127, 129 |
| Last node, median block | 1,629, 1,533, 1,274 | 1,815, 1,301, 1,381 | 1,780, 1,776, 1,619 |

**At this size A halves the frames and saves no CPU time.** The receivers wait for cores, so every design repeats over two copies from its idle uplink, and that dominates. The old code has only 80 sampled nodes here.
A network of 60 relays of 0.4.0 and 60 new ones, with two producers of each, delivered eight blocks of 8 MiB in at most 776.

## The parts of A

| Change | Gain alone |
|---|---|
| 48 recipients, for 160 at 400 nodes | Frames 4,400 → 1,670. **It costs time:** 782, 856 → 838, 882 |
| 32, 48, 64 or 96 recipients (400 nodes, worst of three) | 916, 888, 864, 855, with about 1,370, 1,700, 2,030 and 2,670 frames |
| Up to six pushes into each region for the last 96 chunks | 835, 949, 806 → 828, 888, 807, and nothing beside the next row. **Removed** |
| **A second push,** to three nodes within the region | 400 nodes: 835, 949, 806 → 777, 870, 777. 1,000 nodes: 919, 939 → 910, 904, and 873, 874 with six. At 100 nodes it costs 30 and 6% of duplicates, so the count follows the region's size |
| The second push for the last 200 chunks only | 872, 907, 865: worse than none |
| No second push at a sentry | One with two private nodes: 1,346, 1,362 → 1,325, 1,330 |
| No pacing of a sentry's offers to near neighbors | The same test on later code: 1,396, 1,338 → 1,335, 1,327. It is one of four variants that were tried on the failing tests' own seeds, so part of the gain may be chance. Its peers serve such a sentry last, as a withholder; without that rule it took 1,316 |
| Twice the first window toward the sample | Nothing. **Removed** |
| Dials after 16 failures (600 nodes, 30 MiB, every peer fails) | Pause 1,993 → 651; false claims 6,887 → 604; dropping 8,274 → 1,073. The two columns also differ by other commits |
| 24 recipients for a small witness | A very slow producer with 96 nodes against 24: 1.32 → 1.10 times the mean read. With 16, duplicates were 5.4% |
| Slow uplinks are drawn last, and push less | `load/slow-uplinks`: 1,535 → 1,459, together with other commits |
| A heap of turns, and a deadline queue for offers | Visits of peers at 100 nodes: 1.3 million → 0.45 million for each block, with the same 48 recipients for about 55 |
| A lookup ends when the announcement arrives | It was a fifth of the producer's frames: every node asked all of its peers three times |

## Wrong guesses, and what failed

- **That the tail needs more first pushes.** Two seeds in a region of 300 are slow for *every* chunk, and the backlog shows at the end.
- **That the lowest recent delay is the producer's own.** A slow producer's connections queue very unevenly. It replaced 65 healthy recipients in two blocks; with the median, 12.
- **That three more holders prove forwarding.** With few lost chunks, the producer's own repeats reach three trickling recipients before the timeout. It dialed after 700 ms, and the block took 1,796. Holders that it supplied itself no longer count.
- **That a failed recipient may stay until it is replaced.** False claims then formed a complete majority, the scatter ended, and the network pulled the rest from the producer: 1,694, now 1,173.
- **That a late turn keeps chunks from a paused replacement.** The working recipients had penalties too, so three chunks went to paused peers nine times in a row: 1,609, now 1,139.

## Targets

Worst block, measured with the new [rate controller](rate-controller.md) and the other changes of this release. Rows with * preceded the last three fixes above.

| Measure | Before | Now | Target |
|---|--:|--:|--:|
| `targets/slow-producer-1000`* | 1,786 | 1,095 | 1,200 |
| …against `slow-producer-100`* (985) | 1.76 | **1.11** | 1.10 |
| Its frames at 1,000 nodes against 100*, mean of four blocks | 9.4 | 1.10 | 1.25 |
| The same at 3,000 nodes, two blocks of 1,072 and 1,053 | | **1.69** | 1.25 |
| `targets/busy-producers-1000`*: late reads at hosts under 25% steal time | 3,716 | 0 | 0 |
| `targets/every-second-3000`, cut to three blocks with the crash in the second | never | 1,036 | 1,250 |
| 800 nodes, all peers of the producer pause: the case of the plain cap; `targets/aimed-pause-800` | 971; not run | 1,139; 961 | 1,500 |
| `targets/aimed-drop-800` | | 1,110 | 1,500 |
| `attacks/producer-region-withholds`; `neighbors-trickle-late`, one block | | 1,256; 1,399 | 1,500 |
| The corpus, seeds 500 to 503, at most 400 nodes: no faults; 20% hostile | | 818; 1,120 | 850; 1,200 |
| …20% failing | | **1,065** | 1,050 |

The misses:

- **The last node is the other slow producer,** as a receiver. Every other node's 90th percentile is 902 to 929 with 1,000 nodes, and 898 to 928 with 100. In a large roster it has about 55 neighbors instead of 35, and each costs it offers.
  The floor is 617. Nothing was tried for that node here.
- **Frames at 3,000 nodes.** In the traced block, 16 recipients passed their timeout after the first copy, and the producer dialed 48 nodes for nothing. The new connections brought about 600 of its 2,295 frames.
  The likely cause is the backlog in the producer's own host. A longer timeout would delay the recovery from real faults, and was not tried.
- **10,000 nodes were not simulated.** Two unit tests stand in: the sample has at most 110 connections in rosters of up to 20,000, and a scatter visits no more peers with 10,000 connections than with 48.
- **The corpus has four cases for each family, and none above 400 nodes.** Seeds 300 to 303 gave 875, 1,033 and, with failures, 1,257 at `de491fb`. That block came 2 s after a fifth had restarted.
  At 1,000 nodes without faults, blocks took 841 to 921, which misses 850 as before: 90% of the last region finish by 815, and a few nodes follow 50 to 100 later.

## What is left

- **The sample is no longer twice the faulty fifth** above 240 nodes. Safety of the deadline rests on a secret choice, and on dials. Peers that learn all of the producer's connections, and all begin to lie within about
  20 ms of its last first copy, are not noticed. Nor are peers that fake a plausible spread together. The receivers then dial the producer after 520 ms. The first case was not simulated.
- **A false spread takes 9.3 and 15.9 s.** That is `attacks/neighbors-withhold` with a patched adversary, which offers every index up to the highest that it was given, and all once that is among the last 48. Without the latter, the blocks take 11.0 and 13.2 s. The liars need no channel
  between them, because the producer scatters in order. The scatter ends, the stalled receivers pull from the producer, and it uploads 16 copies. The expected failure is
  `new_connections_take_over_if_every_recipient_reports_a_false_spread` in `crates/transfer/src/scatter/tests.rs`. Two remedies were considered, and neither was built:
  - Asking a few fresh nodes for their offers during each scatter would notice it in time, and changes the traffic of every honest block.
  - Restarting the scatter when 16 peers report a stall would take about 1.8 s by estimate. But 16 faulty nodes could then mark the honest recipients as failed, and be drawn in their place.
- A standby connection still has a heartbeat every 750 ms in each direction, which is about a sixth of the producer's frames. Without it, a dead connection would be found only when it is needed.
- A round visits the recipients several times, and an origin's other exchanges once. Each push still visits the node's neighbors to choose its targets.
- Nodes of a region below 2% of the roster have fewer than 2.5 links from each other node, to bound their connections. Below 0.8%, some chunks reach them only by request. That was not measured.
