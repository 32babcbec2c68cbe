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

## Open

- Withholding and trickling miss 1.5 s at 1,000 nodes ([docs/fixed-meshes.md](../docs/fixed-meshes.md)). In the first block, the
  root learns of a bad first hop only from its other peers' routes, a loop through the mesh later, and must then send those
  stripes again and rebuild their trees.
- Links of 400 Mbit/s to 10 Gbit/s, 100 nodes: 1.5 to 2.4 s, against 1.8 to 2.5 s for pull alone. Prices know a peer's uplink,
  but not its downlink.
- **One machine**, 32 cores at a load average above 100, real processes on loopback: the line took 457 to 600. Twelve nodes of
  degree 4 took 713 to 1548, and the busiest uploaded two copies. The cause was not isolated; waiting for a core looks like a
  stalled parent. The trees have not run on several hosts.
