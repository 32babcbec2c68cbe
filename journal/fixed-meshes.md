# Fixed meshes: stripe trees without a plan

## Problem

Without cells, nodes had only swarm pull: offer, request and reply, three one-way delays per hop. On a random mesh of
degree 6 with the reference delays, 60 MiB took 1.7 to 2.7 s for 200 nodes, and a line with 40 ms per hop took 1.07 s. The
same design is the contender to cells: trees that adapt, with no roster.

## Method

All figures are **simulated**, in ms until the last node has read 60 MiB, at 1 Gbit/s. "100 nodes" is
`scenarios/six-hop-mesh.toml` with a tenth of the nodes: two blocks from Frankfurt, then two from Tokyo. Faults affect 20%.
Each cell is one run. A change of any constant changes the trees, and with them a block by about ±50 ms without faults and
±150 ms with them, so smaller differences are noise. The TCP model and the pacer changed during the work: compare
within a row or table only.

## Designs

| Option | Outcome |
|---|---|
| Subscribe wherever the first chunk of a stripe came from (Plumtree) | Not built. In the first block of a turn the subscriptions spread at the speed of pull, so that block gains nothing. |
| Flood the graph, and let every node compute the same trees | Not built. It publishes the topology, and one false link affects everyone. |
| Trees shared by all producers | Not built. A chunk first travels to the tree's center, which adds a continent. |
| **Path vector per producer and stripe, with a local price for load** | Built. It converges in 2.5 s from a cold start, to 33 stripes served at the median node and 38 at the busiest (32 is one copy). |

The price is not added to the advertised delay, because a new child does not load the nodes above its parent. A node can
then prefer its own descendant, which is why routes carry a path.

## What each change gained

| Change | Case | Before | After |
|---|---|---|---|
| Padding of up to 6 MiB, not 2, with pull alone | 200 nodes, first block | 2342 | 1834 |
| Trees, with repair turned off | 200 nodes | 1834, 1680, 2458, 2017 | 1116, 1120, 1488, 1118 |
| | line without delay; with 40 ms | 617; 1075 | 577; 831 |
| | 32 nodes without delay, degree 3; 8 | 800; 745 | 615; 594 |
| Sending small route changes only every 50 to 100 ms, and ignoring silence during padding | messages per node at startup | 3388 | 1068 |
| Earliest deadline first, not lowest index first | 200 nodes, median of 4 blocks | 1169 | 1099 |
| 8 MiB socket buffers, not 4 (16 gained nothing more on meshes) | 100 nodes, paused in block 1 | 1551, 1815, 1834 | 1285, 1228, 1216 |
| | line with 100 ms (963 with 16 MiB) | 1985 | 1178 |
| Judging a parent by its rate, not by silence | 100 nodes, trickle | 1734, 1901, 1983, 1891 | 1445, 1410, 1475, 1563 |
| The full penalty at once, not a growing one | 200 nodes, trickle, two seeds, mean of 2 blocks | 1989, 1918 | 1416, 1588 |
| The root compares return delays with those before the block | eight fault runs, 95th percentile of nodes | 1408 | 1377 |
| No trees for an equivocated block | the three blocks after it | 2361, 4108, 2157 | 1030, 1004, 1008 |
| Tolerating silences as long as a peer's earlier ones | 0.1% loss, download ratio | 1.38 | 1.17 |
| A hop costs 15 ms, not 6 | 100 nodes without delay, degree 4, paused; mean of 2 blocks | 1288 | 852 |

## Wrong guesses and failures

- **Early repair makes trees slower.** Balanced trees take detours on purpose, so some peer always has a chunk earlier.
  Requesting it after 100 ms moved load back to the nodes near the producer: 1293 to 1571 against about 1120 with no repair.
  Repair now waits 400 ms beyond the predicted lag, and exists only so that false routes cannot stall a node. Failures are
  repaired by the routes.
- **Cancelling the push of a requested chunk** saved duplicates, but let a withholder's offer cancel an honest parent. Blocks
  with withholders took 1634 to 2099 with it, and 1300 to 1348 without it and with a 100 ms longer wait. The message was
  removed.
- **An idle withholder was cheaper than a busy honest parent.** Everyone leaves it, so its price falls to zero, and that
  outweighed a penalty capped at 1.5 s: single nodes took 5 to 10 s. Prices now have a floor and a cap below the penalty.
- **A growing penalty stops as soon as the stripe has moved**, so it is always just too small. The first trial of a jump, to
  800 ms, showed nothing, because prices were still larger.
- **Tags from identity bytes** collided for keys with a common prefix, and every route looked like a loop. They are random now.
- **Rebalancing at the root on every reported rate** moved one first copy just before a block. On short paths the loops of the
  rebuilding tree lasted a second: 938 against 610.
- No measurable gain: price scales from half to twice the chosen ones; an initial credit of 44 chunks, not 32; sending deep
  stripes earlier at the root; not counting the subscriptions of penalized peers as load. Charging slow uplinks a longer delay
  improved the median node (1060 to 710) but not the last.

## Pull, trees and cells

The reference network, 1,000 nodes, four blocks from two producers, at commit f258a1f. Pull alone is the same code with
`ROUTE_TABLES_MAX = 0`, so it has the same padding and buffers.

| Design | Last node | Median node | Busiest upload | Download ratio |
|---|---|---|---|---|
| Pull, degree 6 | 1704 to 1789 | 1420 | 2.18 | 1.003 |
| Pull, degree 8 | 1590 to 1712 | 1370 | 2.13 | 1.006 |
| Pull, degree 16 | 1303 to 1459 | 1160 | 1.69 | 1.005 |
| Trees, degree 6 (nine blocks) | 1071 to 1171 | 950 | 1.17 | 1.000 |
| Trees, degree 8 | 1010 to 1138 | 940 | 1.20 | 1.000 |
| Trees, degree 16 | 1025 to 1194 | 900 | 1.15 | 1.003 |
| **Cells** | **776 to 808** | 720 | 1.12 | 1.000 |
| Pull, degree 6, paused in mid-block | 2239 to 2464 | 1590 | 2.38 | 1.006 |
| Trees, degree 6, paused in mid-block | 1420 to 1459 | 1180 | 1.52 | 1.021 |

Cells stay the plan wherever there is a roster. A random graph has few short links, so a balanced tree crosses oceans
repeatedly: a node's slowest stripe has a route of 400 to 550 ms, where the shortest path is at most 260. A higher degree did
not help the last node. Trees also need seconds of lead time, and about a thousand messages per node to converge.

## Second round: the deadline with 20% faulty

The tables above describe the first version. It missed 1.5 s with withholding, trickling and loss. For this round the
simulator logged every chunk, request and subscription, and a script followed each node's last chunk back to the producer,
splitting its time into the root's send time, path delay, waiting for a request or subscription, and queueing. Figures are
**simulated**, 200 nodes of degree 6 unless stated: the mean over runs of the last node, in ms.

One run varies by about ±70 ms with faults, which hides most single changes. So most were measured in factorial
experiments: each run draws every switch, the fault and the seed at random, and a regression gives each switch's own effect.

### Causes found in the traces

| Cause | Evidence | Change | Gain by itself |
|---|---|---|---|
| An overloaded node raised its pacer, because its idle peers saw no queue, and advertised that rate as spare capacity | The busiest node claimed 4 Gbit/s and sent 1.74 copies | Two blocked sockets count as a queue | paused: 1360 to 1226; busiest upload 1.72 to 1.34 |
| Routes crossed oceans four or five times, because delay cost the same on every stripe | routes of 500 to 700 ms | Convex cost of delay plus subtree height; a connection is free until its window binds | no fault: 1027 to 964 |
| BBR left startup at a connection's old share, and then grew by a quarter in eight round trips | 49 chunks in 100 ms on an 18 ms path, from an idle uplink | Restart every 100 ms | −28 ± 6; 90th percentile −46 ± 4 |
| CUBIC on 2 ms paths carries 28 MB/s at 0.1% loss | queueing was 400 ms of the median node's last chunk | BBR from 1 ms | loss: 1994 to 1415 |
| A retransmission looked like a failure, and each new parent repeated what was in flight | download ratio 1.23 | Tolerate silence on lossy paths | loss: 2102 to 1848, ratio 1.09 |
| Loss was learned only during the first block | | Detect it in the padding | loss, 100 nodes: 1717 to 1414, with the next row |
| A lossy hop takes up to three one-way delays | | Double its delay in routes | loss, 100 nodes: 1478 to 1418 |
| A node with only long, lossy paths took itself for a slow link and unsubscribed | one node at 2477, the next at 1517 | Discount retransmissions in every queue measurement | loss, 1,000 nodes, seeds 3 and 4: 2015 to 1598 |
| Two nodes drew the same 16-bit tag, so one saw every route as a loop | with requests turned off, one node never got four stripes | Draw again | that node completes |
| Tricklers took a fifth of all uploads | 260 chunks per honest node | Serve stalled peers last, and leave them out of the load | −18 ± 7 with adversaries |
| The root's uplink sent second copies while first ones were lost | 1.6 copies sent | A price on second copies | −10 ± 7 with adversaries |
| Idle peers held the last chunks while the parent had a queue | waits of 200 to 400 ms at one hop | Requests for chunks that would make the subtree late | paused: 1178 to 1146; requesting more eagerly once late, −17 ± 6 |
| The root saw a trickling entry only after stale routes had run out | 490 to 910 ms at 1,000 nodes | Judge an entry by the offers of the root's other peers | trickle, first block: 1454 to 1427; detection at 410 to 500 ms |
| Parents that caught up at once overflowed a distant node's downlink, and the drop cost a round trip | 345 ms on a path of 114 | Each parent uses its share of the missing chunks | 1,000 nodes: 1544 to 1522, within noise |
| A node left with one distant peer is bound by its socket buffer | 55 chunks in 100 ms; 2256 at 1,000 nodes | 20 MiB, not 8 | 32 against 8 MiB: −29 ± 9. That run fell to 1630 with 16 MiB and stricter loss detection |

Letting an empty offer lift the initial credit gave −13 ± 7 with adversaries and nothing overall. Asking distant peers only
while the downlink has room lowers the download ratio by 0.02 and leaves the time unchanged.

All changes together, at 200 nodes with seeds that were not used for tuning (11 to 13), as mean and worst of nine blocks.
The second column also has the other changes of the same period to the relay and the simulator.

| Case | 0fcd528 | 71fee67 |
|---|---|---|
| No fault | 1078; 1200 | 987; 1061 |
| Paused | 1331; 1483 | 1132; 1276 |
| Withholding | 1436; 1492 | 1194; 1319 |
| Trickling | 1487; 1626 | 1304; 1405 |
| 0.1% loss | 2241; 2699 | 1413; 1655 |

### Tried and removed

| Option | Result |
|---|---|
| A `Cancel` message, so that the parent skips a requested chunk; only for servers that had delivered | Download ratio 1.12 to 1.09, but 1419 to 1451. The parent's copy is a useful hedge |
| Moving stripes freely while they carry no data | +27 ± 6, and 0.025 more duplicates |
| The parent's expected queue inside the convex cost; or added to its advertised delay | +24 ± 6; 1413 to 1443 |
| A fixed rate cap per peer, by its subscribed stripes | +13 ± 6 |
| 16 MiB of padding, not 6 | +5 ± 6, and +24 ± 9 in a second experiment |
| Requesting on any gain, to approach the floor without faults | 961 to 956 at a download ratio of 1.06; paused, 1181 to 1307 |
| Priority for peers with many stripes; rarest first at the server; probing unused peers; avoiding routes through a stalled peer; freezing nearly complete stripes; immediate load updates | each within ±7, at a standard error of 6 |

### Wrong guesses

- **Socket buffers were the first suspect**, and 32 MiB changed nothing at 200 nodes (1501 against 1493). They matter only for
  the one or two nodes in a thousand that keep a single distant peer.
- **The root's test of its entries had false positives.** A failure further down hides the echo too, and the root receives no
  chunks by which an entry could recover: later blocks took up to 2111. It now judges all of an entry's chunks, not the recent
  ones, and readmits once an entry that still has subscribers.
- **Heartbeat delays during padding** looked like loss on paths without any, and slowed the detection of a real pause from 480
  to 870 ms. Gaps within one step of padding separate the cases at three quarters of a round trip: without loss no node of 100
  counted four, and with loss 97 did. At half a round trip nearly every node did in both.
- **200 nodes hid the slow cases.** Stale routes last longer in a larger graph, and nodes with one or two honest peers appear.

## Third round: the last node of a thousand

The second round left most first blocks after a fault late at 1,000 nodes of degree 6: 22 of 36 (six faults, seeds 11 to 16).
The median node took 1181, so the misses came from a few nodes and from faults next to the root. The method is that of the
second round. Figures are **simulated**. "± n" is the standard error of one switch's effect on the last node, in a factorial
experiment of 95 to 341 runs with 150 to 400 nodes. Rare nodes do not show at that size, so some rows give single runs.

### What is possible

A lower bound on the surviving graph is the largest of three: the shortest path plus one copy; the copies that a cut vertex must
upload; and one copy at 20 MiB per round trip on each of a node's links. It leaves out detection and slow start. The measured
times are from the middle of the round.

| Case | Bound | First block | Second block |
|---|---|---|---|
| 200 nodes, degree 4, paused, root keeps 3 or 4 peers (four seeds) | 886 to 939 | 1403 to 1637 | 1250 to 1536 |
| The root keeps 2 peers; 1 peer | 1044; 928 | 1747; 2047 | 1578; 1889 |
| Ring of 9 nodes in six regions, no fault (two seeds) | 764, 776 | 1197, 1261 | |
| Ring of 19 nodes, no fault | 1041 | 1785 | |

So no cut or path forbids 1.5 s in these cases. But every uplink must be full for 535 ms, so time that it idles is never made up, and
only long paths balance the load: the last chunk travels 330 to 480 ms at degree 4, where the farthest node is 250 to 370 away. Even
settled trees are near the deadline at degree 4, so faster repair alone cannot fix it. In a ring, each stripe goes all the way round.

### Causes found in the traces

| Cause | Evidence | Change | Gain by itself |
|---|---|---|---|
| The root replaced good entries, because failures further down delayed their returns | Two of six healthy entries dropped; the root sent until 780 ms, not 550 | Act early only if the entry reports under 16 subscriptions. Those of bad entries fell to 10 or less, at about 400 to 520 ms | −30 ± 10 at degree 4 |
| Hysteresis gave the first peers to connect twice their share | 9 stripes against 4, and 16 against 6 after a failure | A move needs a sixteenth, not a quarter | not measured alone |
| A stalled subscriber's penalty counted as height | by reading; it caps the height of every subtree that contains one | Leave it out | −13 ± 8; median −14 ± 2 |
| Nodes near the root spent a third of a full uplink on subtrees of under ten nodes | queues of 200 to 400 ms at one hop | Heights up to 640, counted twice | −25 ± 8 and −10 ± 9 |
| That delayed a node with one parent | 45 to 80 chunks in 100 ms from its only peer | Earlier deadlines beyond 14 stripes | that node 1563 to 1478, with other changes; +9 ± 7 elsewhere |
| And it made a busy parent look stalled | a penalty of 3 s on an honest peer at 2 ms | Count at most 32 owed chunks | −9 ± 10 |
| 6 MiB of padding left a window of about 3.5 MiB | 37, 56, 110, 210 chunks in successive round trips | Steps that span three doublings, and 12 MiB | two nodes at 227 ms: 1347 to 1173 |
| Shares of a distant downlink added up to more than the link | a pause of one round trip at one of the last two nodes, in three of five runs; a full window looks alike | 97% and a floor of 12%, not 110% and 25%; requests do not count; less while the peer reports a queue | within ±10 at 150 nodes |
| The last few chunks waited at an idle peer | 260 to 420 ms between holding and sending | Request the last 48 from one more peer, also before its offer | −7 ± 9; median −25 ± 6; download +0.02 |
| A corrupting peer took a whole copy from the one parent that had not noticed | 100 to 128 chunks in 100 ms, beside a node with no other peer | A node with a backlog requests one chunk from each unknown subscriber | −15 ± 7 with adversaries |
| The root's only entry sent a copy to each of its peers | 3 peers; prices moved nothing | The entry divides its stripes as the root does | 2047, 1889 to 1966, 1627; two entries: 1747, 1578 to 1684, 1525 |
| A restarted node penalized nine of ten peers for 18 s | one parent for all stripes, 5 s after the restart | Clear penalties once the connection is 2.5 s old; do not judge a superseded block or a silent connection; no loss detection in slow start | 300 nodes, degree 10, the three blocks from 2.75 s: 1596, 1592, 1246 to 1206, 1478, 1036, with other changes |
| A paused parent's arrival rate never decayed, so the downlink seemed full | by reading | Decay it | not measured alone |

All changes together, with the other changes of the same period. First block, seeds 11 to 16, which were also used for tuning:

| Mean; worst; late of 6 | 1,000 nodes, degree 6: 41666e6 | 656f3ba | 200 nodes, degree 4: 41666e6 | 656f3ba |
|---|---|---|---|---|
| Paused in mid-block | 1489; 1737; 3 | 1360; 1549; 1 | 1685; 2234; 4 | 1596; 1898; 3 |
| Crashed in mid-block | 1357; 1612; 1 | 1280; 1468; 0 | 1692; 2271; 4 | 1531; 1842; 3 |
| Corrupting | 1550; 1661; 4 | 1454; 1543; 2 | 1846; 2162; 6 | 1640; 1934; 4 |
| Withholding | 1561; 1743; 5 | 1424; 1632; 2 | 1733; 2046; 6 | 1539; 1691; 3 |
| Trickling at 10 Mbit/s | 1594; 1707; 5 | 1479; 1558; 3 | 1790; 2103; 6 | 1632; 1802; 5 |
| 0.1% loss on every path | 1594; 1774; 4 | 1531; 1787; 4 | 1919; 2185; 6 | 1892; 2067; 6 |

With real processes (`netns`, 10 nodes of degree 4, two trickling, 0.1% loss, a busy machine), 41666e6 took 1043 to 1651 in one run, and the
new code 960 to 1261 in three. Its first run of all, at a load average of 33 to 42, took 1419 to 1920; that was not traced.

### Tried and removed

| Option | Result |
|---|---|
| Choosing parents by the progress that their offers show in each stripe | +11 ± 12 at full weight, +44 ± 12 at 1.6 times; moving at once on it, +24 ± 10; only beyond 150 ms, −3 ± 7 |
| A first credit of 96 chunks at the root | median −17 ± 4. But one bogus commitment would then exceed the useless budget of the root's peers. 44 chunks gained nothing at the last node |
| Heartbeats every 25 ms during a block | −2 ± 8 and −1 ± 10 |
| The size of a subtree, in the spare bits of its height | −3 ± 13; median −17 ± 4. Not worth a new meaning for the field |
| Sending rises of a height at once | 0 ± 9 |
| A lower margin for moves in a block; earlier repair moves; a shorter time to drain | +20 ± 8; +12 ± 7; +15 ± 8 |
| Judging a parent by its rate alone; a window of 50 ms; service every 10 ms | each within ±4, at a standard error of 7 to 10 |
| A `Decline` as a stall | −8 ± 7, but it penalized honest peers after every reconnect |
| Hedging the last 120 or 200 chunks, with loss | +3 ± 19 and +1 ± 18, for 0.05 and 0.11 more download |
| A lossy path at 1.5, 3 or 4.5 times its delay, not 2 | +7 ± 10, +36 ± 19, +144 ± 18 |
| 17 MiB of padding in doubling steps | It was still running when the first block began, 5 s after the start |

Standby parents were not built. Faster heartbeats gained nothing, and a standby route passes through failed nodes as often as the
first one does. Sending a failed entry's chunks along the surviving trees would avoid rebuilding any, but each chunk would have to name its tree.

### Wrong guesses

- **The budget for route messages** was suspected of delaying repair. No node ever exhausted it.
- **More padding is not a larger window.** In the model, BBR grows its window only once a step has delivered a third of it, so
  steps that fit the window add about 60%. Continuous padding doubles it, but then one frame can take a round trip, and 200 of 300
  nodes took that for loss. Gaps now count only after 512 KiB.
- **Twice the padding budget**, for a reconnect, let a reconnecting peer make a node read 16.8 MB in a minute, and a test failed. The
  budget is now strict, and useful chunks refill it.
- **The first transfer is not the newest block.** Until its header arrives, the previous block ranks first. The backlog that a
  node reported was that of the wrong block, and a first version of the rule for superseded blocks repeated the mistake.
- **One run says little.** Decaying the arrival rate before a check, not after it, moved one case from 1447 to 1609.

## Fourth round: fewer moves, and faults that were never tried

Figures are **simulated**: the last node of the first block, in ms. "± n" is the standard error of one switch in a factorial
experiment of 120 to 320 runs, with 200 nodes of degree 6 or 10 unless stated. The simulator was forked after the warm-up, so all
variants of a seed had the same trees.

### What is possible

In the traced late runs the farthest node was 190 to 340 ms from the root on the surviving graph. With 28 ms to publish and 535 for
one copy, the bound is 750 to 900 ms. Two costs come on top, and no parent choice removes them:

- The root repeats what it gave to failed entries. With half of them lost it sends until 720 to 790 ms, not 570.
- A node with one honest peer learns of the others' failure after 400 to 500 ms. Across 218 ms that gives about 1,180, if the
  connection could carry 1 Gbit/s at once. Its window needs two more round trips. A peer with two such dependents serves each at half rate.

Standby parents were again not built. Waiting for a subscription was 0 to 38 ms of the median node's last chunk and 15 to 106 of the slowest
2%, against 100 to 320 of queueing.

### Causes found in the traces

| Cause | Evidence | Change | Gain by itself |
|---|---|---|---|
| Delay is convex in the cost, so after a failure any difference outweighed the margin | 60 moves per node and block; the last nodes had 150 to 450 duplicates | A move costs both links' delays. This replaces the second margin and the record of a route's lowest delay | −26 ± 8 for the old link, −16 ± 10 for the new one |
| Then nobody left an overloaded parent | 1,750 to 2,500 chunks from one node | Load beyond 40 stripes counts as delay | as a release from the rule above, −17 ± 5; median −18 in six runs of 1,000 nodes |
| A parent and a server sent the same chunks first | | Replies start at the end of the stripe | −15 ± 9, −9 ± 8, −12 ± 10, −6 ± 5 |
| The root repeated chunks that were in the mesh before those that were lost | | Returned chunks go last | −14 ± 8; −55 with the busiest cut off |
| The root found a corrupting entry only by missing returns | 395 ms, and 170 with a probe | It requests four first copies back | −12 ± 5; corrupting −32; median of one run 1137 to 1064 |
| Repairs subscribed at corrupting peers that were still unknown | | Every silent peer gets a probe, not only subscribers | with four chunks: −11 ± 5, corrupting −37 |
| A parent at 100 Mbit/s served 45 chunks a second, and the threshold was 35 | 1623 to 1877 with a fifth of such peers | Threshold 128 a second; honest service every 6 ms | 1708 to 1538 |
| The root kept a throttled entry that had unsubscribed, or had begun well | replaced after 990 ms, or never | Not an entry; judge the last 32 copies | throttled: 1837 to 1717 for the second; the first not measured alone |
| The share of a distant downlink ignored requests | 38 chunks in 100 ms from the only good peer | They count; floor 20% | −19 ± 14; −11 ± 5 |
| A good start protected a parent from the penalty for repairs | | It applies from a fifth | −21 ± 14 |
| A node without a writable disk kept its routes | found after 500 to 640 ms | It withdraws them | one run 1799 to 1489, with other changes |
| Two peers could mark all paths as lossy by delaying heartbeats | by reading | Half of the long paths must have holds | with real loss, −26 ± 22 |

### Rules removed one at a time

| Without | Last node | |
|---|---|---|
| Shortcuts (400 nodes) | +60 ± 9; corrupting +179 | kept |
| The hedge of the last chunks (400 nodes) | +21 ± 9 | kept |
| The root's test of returns | +37 ± 8 before probes, −5 ± 16 after | kept for entries that fail after the probe; no test fails without it |
| The root's test of routes | +15 ± 10 | kept |
| The penalty for missing offers | +67 ± 16; full disks +460 | kept |
| The penalty for repairs | +44 ± 16 | kept |
| The growing penalty | +17 ± 16; peers at 100 Mbit/s +206 | kept |
| Loss detection (40 nodes, one run) | 1268 to 1521 | kept |
| Earlier deadlines beyond 14 stripes | −15 ± 8, but 1390 to 1732 and 1440 to 1628 in two runs of 1,000 nodes | kept |
| Serving a peer with many requests last | −13 ± 8 | deleted |

### Tried and removed

| Option | Result |
|---|---|
| No move in a block unless the parent fails | +168 ± 24 |
| Keeping a parent that is as far in the stripe as the candidate | +7 ± 9, −12 ± 9, +3 ± 8 |
| A parent's lag behind the leading peer as delay | peers at 100 Mbit/s −81, paused +25, throttled +9 |
| Requesting any chunk that the parent has lacked for 200 ms | −7 ± 5, −2 ± 16, +7 ± 14 |
| Reported backlog as a price; twice the price; a capped slope | +13, +3, +11, each ± 8 |
| Least-copied chunk first at every node | −22 ± 8, then +6 ± 5 |
| Shortcuts for early chunks | +10 ± 9, +3 ± 10, for 0.02 more download |
| Failing an entry that does not offer its own first copies | −4 ± 3 |
| Lower thresholds for a slow downlink | throttled nodes were found no sooner, and some runs never completed |
| Clearing a new connection's penalty between blocks; or never during one | the first due block after a restart: 1204 to 1513; to 1307 |

### Wrong guesses

- **200 nodes hid the slow cases again.** The rule for dependent subscribers lost in every small experiment, and was deleted. At
  1,000 nodes, the last node nearly always has one or two honest peers.
- **The first probe of the root cost 136 ms.** Its request overtook the chunk, the entry dropped it, and good entries were replaced.
- **Withdrawing routes after 80 ms of fsync** made all nodes withdraw where all disks take 120: 1439 against 1248. The node must now also hold a chunk.

### Result

At 1,000 nodes of degree 6, 1 of 30 first blocks after a fault is late, against 8 (seeds 11 to 16, partly used for tuning). Degree 4, rings
and packet loss have not changed. `sim-mesh-restarts.toml` is late with 4 of the seeds 1 to 8, up to 1624, in the first two blocks in
which its restarted nodes are due. In the one traced run, the two late nodes had a penalty on most peers from slow start, lost it in
mid-block, and moved to cold connections. Postponing that until the download ends gave 1427 for 1624 in one run, but was worse at 200 nodes.

## Open

- [docs/fixed-meshes.md](../docs/fixed-meshes.md) lists the cases that are late.
- A throttled node offers little, so it owes little and is not found stalled. Only about half of them notice their slow downlink within 250 ms.
- A restarted node downloads without a break, so its long connections are still cold when it is due.
- With 0.1% loss, a long hop takes nearly three times its delay, and a balanced tree from Tokyo has three or four of them.
- In a ring, the root could send its last chunks in both directions. That was not built.
- Links of 400 Mbit/s to 10 Gbit/s, 100 nodes, floor 1391: 1.7 to 2.8 s in the second round, and not measured since. Nodes still do not know a
  peer's downlink.
- The trees have not run on several hosts. Real kernels have not been tested with path delay, so the 100 ms restart of BBR, the
  padding and the 20 MiB buffers rest on the simulator.
