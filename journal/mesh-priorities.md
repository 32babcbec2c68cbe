# Fixed meshes: priorities and shares of the downlink

## Problem

The [second planner](mesh-push.md) was late in 31 of 141 corpus blocks, and failed three tests that the stripe trees had passed. A script followed each node's last chunk
back to the producer. That chunk had waited 240 to 330 ms in uplinks, usually at one hop with a whole subtree behind it, while peers took equal turns.

All figures are **simulated**, in ms until the last node has read 60 MiB. **Nothing here has run on several hosts.** A pool is the mean first block from Tokyo over
100 nodes of degree 6. Pool A has 12 runs: no fault, or 20% paused or trickling. Pool B has 20, with corruption and 0.1% loss too. The standard error of either is about 15.

## Steps

| Change | Pool A: last node | Median node |
|---|---|---|
| Equal turns | 1,295 | 1,134 |
| The server computes its schedule, and forecasts each reply. Newest chunk first | 1,378 | 1,160 |
| The same, oldest first; or by rarity and the copies sent | 1,412; 1,468 | 1,280; 1,141 |
| Longest downstream delay first, as the requester reports it | 1,353 | 1,097 |
| Rare chunks first too, and the receiver limits each server's rate | 1,295 | 1,068 |
| The peer that lacks the most goes first too | **1,238** | 1,072 |

Priorities alone improved the median and hurt the last node. Its last chunk then took three one-way delays on one hop: all its servers had finished their urgent work at the same
time, and overflowed its downlink. Earlier trials of an order had failed because the requester expected its own; now the server's forecast tells it.

Simultaneous perturbation of about 70 constants, over some 4,000 runs with fresh seeds, took a wider pool of 35 runs from 1,350 to 1,295; equal turns had 1,406. Its last round gained nothing.

## Each rule switched off alone

Pool B, where all rules together gave 1,307 and a median node of 1,089. One overflow moves the mean by about 10.

| Without | Last node | Median node | |
|---|---|---|---|
| The priority of a peer that lacks more | 1,349 | 1,087 | kept |
| Rate limits | 1,336 | 1,105 | kept |
| Downstream delays | 1,326 | 1,162 | kept |
| A small priority for older chunks | 1,324 | 1,088 | kept |
| A timer that a holder cannot postpone | 1,311 | 1,109 | kept, also against false forecasts |
| An extra cost for a chunk that prolongs the download | 1,294 | 1,099 | kept: 2,191 against 1,829 with CUBIC, below |
| Rarity; copies sent; the number of dependents | 1,287; 1,299; 1,300 | 1,105; 1,090; 1,091 | removed |
| Lower rate limits while the downlink has a queue | 1,304 | 1,091 | removed |
| Near recipients for the origin's last chunks | 1,317 | 1,092 | removed |

A peer can lie about its priority. A penalty beyond 40% of the uplink bounds that, and costs nothing: 1,291 with it and 1,313 without. No adversary of the simulator tells this lie.

## Faults that the traces found

| Fault | General rule | Gain |
|---|---|---|
| A block that replaced one with a known header counted as superseded, so it got no forecasts | Only a later header supersedes a live witness | not measured alone |
| A returning node kept its missed block live, and the current one waited behind it | A witness from before the first connection is live only up to its deadline; then its requests are cancelled | not measured alone |
| Such a node never warmed its long connections: no padding ran beside a download, and the planner avoids cold ones | Small steps of padding continue | restarts, 20 runs: 1,238 to 1,181 |
| One earlier retransmission let a paused peer keep requests for 800 ms | The tolerated silence is capped; a missed forecast counts against the request | `region-loss` at 123 nodes, two seeds: 1,521 to 1,299 and 1,462 to 1,219 |
| A node at 10 Mbit/s replaced requests that waited in its own downlink | A larger margin there | late seeds: 17 of 153 to 3 of 253 |

No gain: twice the padding; two or three times the open requests; relaxing the feasibility condition (+41); holding catch-up back while the peer downloads (1,179 to 1,181).
Counting slow start for catch-up put `hosts/1000/mesh-faults` on time, but gained only 15 over 39 similar runs, so it would have been a rule for one seed.

## CUBIC with windows that decay

Sweep seed 188 is such a mesh, with 227 ms paths. Every block starts from TCP's initial window. A model of that window in the planner, as a cost or as a limit, gained nothing.
Three small rules did: the last chunks are hedged without a cancel, an overdue parked request is left sooner, and a delay sample counts more after a gap. Together they took the late
seeds of that scenario from 187 to 174 of 313, and seven runs with loss from 1,571 to 1,500, for 0.008 more download. Both gains are near the noise. The third rule alone did not help
that scenario's other seeds, and seed 188 was in view when it was kept. **So that seed passes partly by chance.** The packaged kernel settings avoid the case.

The test of restarted nodes is also narrow: one of eight tiny changes of a constant put it above its limit of 1,250.

## Result, at `c68d9d4`

| Case | Before | After |
|---|---|---|
| The three ignored tests | failed | pass |
| `mesh/region-loss`; `mesh/trickle`; `hosts/97/mesh-faults` | 1,608; 1,429; 1,353 | 1,326; 1,281; 1,213 |
| `mesh/packet-loss` | 1,898 | **1,553** |
| `hosts/1000/mesh-faults` | 1,754, three late blocks | **1,609**, one node in one block |

The cost is about 15% more CPU time, in a [real mesh of ten processes](independent-check.md) on one machine. The simulator does not charge it.

[The figures of 0.3.0](figures-0.3.0.md#the-corpus) has the corpus. The late blocks that were traced, from seed 910000, have three causes. Faults leave the producer few honest peers, whose uplinks then queue. A node
keeps one distant honest peer, and P5's bound on open requests allows only about half of the link rate. Or a restarted node has only long connections, all in slow start.
