# Margin in fixed meshes, and a backlog beside live blocks

## Problem and method

The worst block of `hosts/1000/mesh-faults` took 1,489 ms, and any change of timing moved it by up to 140. The rules of
[backlog-beside-live-blocks](backlog-beside-live-blocks.md) had been removed for that reason.

A log of every request and chunk let a script follow each node's last chunk back to the producer, in that scenario and in smaller ones. Each option was a temporary switch.
Each run drew all switches at random, with four to eight runs for each seed, and a regression gave each switch's own effect on the last node, in ms with its standard error.
All figures are **simulated**, with 60 MiB on 1 Gbit/s. **Nothing here has run on several hosts.**

| Set | Network |
|---|---|
| Faults | 125 nodes of degree 6 in the six regions. A fifth pauses or crashes in mid-block, or none |
| Attacks | The same with trickling, withholding, corruption, 0.1% loss, or witnesses of 15 MiB |
| Fifth | 70 such nodes. A quarter restarts 200 ms before one block, and 2.2 s before the next |
| Distant | 22 or 34 nodes. One or four restart 2.2 s before the block, and their peers are 150 to 222 ms away |
| Producer, Starved | The rosters of `slow_producer_that_fetches_missed_witnesses_meets_the_deadline` and `starved_host_pauses_its_backlog_for_a_live_witness` |

## Where the time goes

The block after the restart, at 1,000 nodes, before the changes. One copy takes 535 ms, and the floor is 706.

| Last chunk of | Leaves the producer | Path, 9 hops | Waits for a request | Waits in uplinks | Transit beyond the path | Held |
|---|--:|--:|--:|--:|--:|--:|
| The mean node | 517 | 282 | 72 | 171 | 66 | 1,108 |
| The last 2% | 519 | 316 | 126 | 218 | 113 | 1,291 |

Half of the nodes hold the block at 1,096, 90% at 1,163, and the last at 1,391. Two limits meet at about 1,000 ms:

- **Europe's uplinks are full from 350 to 1,000 ms.** They send 1.4 copies, and those in Asia 0.4 to 0.5. Nine tenths of the wait in uplinks is at a full one.
- **Asia's downlinks are full from their first chunk,** which arrives at 400 to 520 ms: the announcement takes 230 ms, and the first request a round trip.

The tail has three causes. A paused peer of the producer had taken its first chunks with it ([bug 585](bugs/bug-585-first-chunks-wait-for-requests.md)).
Restarted nodes are in slow start, and their peers wait for them ([bug 586](bugs/bug-586-slow-start-taken-for-slow-peer.md)). And their downlinks overflow, which stops all connections for about 150 ms.

## Rules that were kept

| Rule | Set, runs | Gain by itself |
|---|---|---|
| The recipient of a first copy pushes it to peers that are too distant to have requested it | Faults, 180; Attacks, 88 | −7 ± 4, and −5 ± 3 more without a limit of three peers; −12 ± 5. A line with 3 MiB: 369 to 161 |
| A silent peer is served last. Its parked requests had taken a tenth of an uplink | Faults, 180; Attacks, 88 | −8 ± 4, and −7 ± 2 at the median node; −1 ± 5 |
| A server's rate limit is at least its share of the missing chunks. The last one had a third of the link | Faults, 84; Attacks, 88 | −8 ± 3; −3 ± 5 |
| Servers pace old chunks at a tenth of the link while the peer lacks a live witness | Distant, 324 | −97 ± 10. An earlier experiment without the next rule gave −5 ± 14 |
| In slow start, the service time is at most what the window allows | Distant, 324 | −83 ± 12 |
| That holds only for a node that needs those connections. Any other adds a round trip to their cost | Fifth, 42 | The first block: −65 ± 18 with half a round trip, −35 ± 18 with one and a half. The second: −5 ± 18, −32 ± 18 |
| A producer fetches no old chunk during its first copy | Producer, 112 | −63 ± 10 |
| Nor during the upload and hashing before it | Producer, 8 pairs | 1,689 to 1,577 |
| Nor does it serve one during the first copy | Producer and three other sets, 432 | −9 ± 5, which is near the noise |
| A starved node fetches no old chunk beside a large live witness | Starved, 104 | −41 ± 11 |

The pushes add 0.001 to the download ratio, and the pacing up to 0.005. [Bug 587](bugs/bug-587-backlog-delays-live-blocks.md) has the cost for catch-up.

| `hosts/1000/mesh-faults` | The block at the pause | The blocks after the restart |
|---|--:|--:|
| Before | 1,489 | 1,365 and 1,424. Earlier builds: up to 1,633 |
| The mesh rules, in four builds | 1,356 each | 1,258 to 1,409, and 1,447, 1,403, **1,504** and 1,351 |

The last figures are all of one node, which has restarted and has only distant peers. The next node took at most 1,364. **So the scenario can still fail after a change of timing.**

## Tried and removed

| Option | Result |
|---|---|
| Pushing pushed chunks on to distant peers | +2 ± 4, and 0.006 more download |
| The producer repeats all unconfirmed chunks of a silent peer; only at the end of its first copy | +6 ± 4; +2 ± 4 with its own peers paused |
| The producer first answers requests for chunks that no working peer has | −5 ± 4, +1 ± 3, −5 ± 4, −3 ± 5 |
| No feasibility condition for a chunk that nobody has requested from this node | +19 ± 4 |
| A higher margin for leaving a holder | +5 ± 4 |
| A second request at a holder for the last 48 chunks; the last 8 | +7 ± 4; −1 ± 3 |
| A second, parked request for the 16 chunks that are due last | −14 ± 6 for 0.007 more download, and no gain in one run of 1,000 nodes |
| A price for the server's backlog, for chunks with slack | −1, −15 and −6, each ± 7, with three weights |
| No long rounds; rounds of at most 2 ms | −16 ± 3, but they save CPU time; +12 ± 5 |
| Rate limits that add up to at most 1: as in the earlier entry; weighted by each peer's recent rate | −4 ± 4 and −6 ± 5, Distant −10 ± 13; Distant +5 ± 10. The lower limits cost what the overflow had |
| Padding one round trip earlier; a first step of 42 KiB; four times as much beside a download | Distant: +24 ± 10, −22 ± 12 and −18 ± 10; +112 ± 15; +17 ± 13 |
| No pacing of old chunks in slow start; a hundredth of the link | Distant: −14 ± 11 and +20 ± 15; +24 ± 13 |
| Every node pauses its catch-up beside a large live witness | Starved: −49 ± 11. The small region that was cut off: −38 ± 12. Not kept, because its cost to catch-up under sustained load was not measured |
| For a node with only new connections: rate limits that add up to 1; to 1.15; no new requests for old chunks | Distant: +42 ± 10; +25 ± 10; +19 ± 8 |
| Old chunks at a hundredth of the link once a connection has carried 1 MiB; 3 MiB | Distant: +21 ± 10; −9 ± 10 |

### Wrong guesses

- **That an earlier start of the padding would gain a round trip.** The planner did not use the windows that it had: after one witness in slow start, it took each peer for slow.
- **That the prediction for slow start suits every node.** Healthy nodes then waited 400 to 600 ms for restarted peers, and the median node of 1,000 was 30 ms slower.
- **That a restarted producer is slow in its first copy.** It announced the block only after 700 ms, because catch-up took the cores from the upload and the hashing.

## What is left

- **Crossed dials.** A restarted node and its peers dial each other within one handshake. The connection of the lower identity replaces the other, 200 ms after that one had begun to work.
  A dialer that gives up before its last handshake message, once it has an inbound connection, gained −55 ± 12 in "Distant". That was tried in the simulator's network only.
- **A restarted node with only distant peers** still overflows its downlink in many runs, and is the last node of `hosts/1000/mesh-faults`.
- **The typical node** needs a better balance between the regions' uplinks. No price has achieved that.
- **A slow, restarted producer** still announces after 550 ms. The likely cause is the old chunks that it had already requested.
