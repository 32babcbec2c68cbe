# A producer acts on silence, and not only on timeouts

Times are ms at the last node, for 60 MiB, and simulated unless stated. A *slow* producer has cores of half the speed, and a tunnel.

## Peers that pause in mid-block

With 1,000 nodes and a slow producer in Tokyo, a block takes about 930 without a fault. A pause of all its peers 560 into the block made that 1,526. A trace of the scatter, in ms after the pause:

| Step | Before | Now |
|---|--:|--:|
| Chunks that were in the producer's own host, or not yet pushed on, are lost | about 100 of its uplink | the same |
| It dials | 184; 170 to 290 in other runs | 65 |
| The new connections get their first chunk | 220, but only five of them | 100, all |
| All of them are recipients | 385 | 100 |
| The last lost chunk is confirmed | not by 500 | 440 |

1. **Only a timeout showed a failure.** It follows the recent delays, which include the producer's own queue of 100. Meanwhile the uplink fed paused peers.
2. **A dialed node waited until a recipient had failed.** The early dial for chunks that do not spread was therefore useless.
3. **The outage became a sample.** The new recipients confirmed old chunks, whose age raised the timeout from 310 to 640, and made their paused recipients count as working.

A recipient offers new chunks every 45 at least, whatever waits in the producer's host. So one that owes an acknowledgement and has sent nothing for 60 is *silent*: it gets no chunk, and gives no sample.
Silent and withholding recipients count toward the dial, and a dialed node joins beside them. Neither state is a failure, so a short pause costs a peer nothing. The separate count of withheld chunks is gone.

**The floor** is the block without a fault, plus the uplink time that is lost: up to 100 in flight, 60 of silence, 35 to the second region, and 35 for the handshake. That is 1,060 to 1,160 for Tokyo.

| Pause at | 100 | 200 | 300 | 400 | 500 | 560 | 620 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before, seed 2 (400: Frankfurt; the others: Tokyo) | | | 1,369 | 1,307 | | 1,526 | 1,245 |
| The first version, the same seed | | | 1,215 | 1,087 | | 1,193 | 1,137 |
| Now, Tokyo, seeds 11 to 13 | 1,163 | 1,133 | 1,179 | 1,160 | 1,226 | **1,441** | 1,070 |
| Now, Frankfurt | 1,138 | 1,175 | 1,162 | | 1,104 | 1,174 | |

The target is 1,350. In the miss, Tokyo finished at 1,066, and each other region 1.5 round trips after the last repeat. So one late chunk was requested across the oceans, and not pushed.
The producer cannot see that, because its new recipients are all near. Why the chunk was not pushed is unknown.

With 120 nodes, no node is left to dial. A slow producer in a region of eight, with 0.1% loss on its long paths, takes 1,140 without a fault. A pause at 300 made that 1,286 before (eight seeds, at most 1,333), and 1,305 (1,383) with
these rules and slower offers: no gain. Half of its recipients remain, and their windows limit it. Twice the first windows gained nothing either.

## A repeat is not a loss

An unconfirmed repeat made its chunk count as lost, also if the repeat was optional. That chunk was then sent again before all others, which renewed the cause. Liars that deny chunks kept the uplink busy that way.
Now only a chunk that its recipient must push on can become lost.

| Case | Before | Now |
|---|--:|--:|
| 120 nodes, 60% of the producer's region invert their offers: mean, worst | 1,471, 1,805 (four seeds) | 1,184, 1,225 (six) |
| `targets/inverted-offers-800`: the worst block | 2,116 (four blocks) | 1,102 (six, with other seeds) |
| 120 nodes, 75% invert their offers | 1,938, 1,997 | 1,519, 1,620 |
| 75% fake the spread. The nine honest recipients limit it | 1,540, 1,566 | 1,539, 1,565 (three) |
| 800 nodes, 80 of the producer's peers fake the spread | 1,677 | 1,557; 1,654. Still late |
| 120 nodes at 100 Mbit/s, all of its peers do; four seeds | 5,020, 5,974 | 4,404, 4,879 |
| 100 healthy nodes, ten blocks, this rule alone | 784 | 766 |
| `attacks/neighbors-trickle-late`, with the dials above | 1,453 | 1,140 |
| 250 nodes at 100 Mbit/s, a fifth trickles the last chunks; eight seeds | 1,432, 1,486 | 1,428, 1,486 |

## A producer without CPU time

The tunnel alone needs 257 of run time for one copy, after 28 for the publish. With the steal schedule of each simulated block at 70%, that is 450 to 1,430, and the longest path adds 113.
So **no scatter can meet the deadline in every such block.** The blocks end about 250 above that floor, because the event loop, received packets and the validator's read share the two cores.

Mean of 16 blocks with 64 nodes and 65% steal time, or of 32 with 18 nodes and 70%:

| Change | Gain | Kept |
|---|---|---|
| Near recipients offer every 45 instead of 15, while the producer's frames arrive 40 late | 1,402 → 1,378; 1,495 → 1,472. Half of the frames, and 8% less CPU time | Yes |
| The same for every producer | As much, and 60 behind the lossy paths above. But 19 slower beside tricklers, with two late seeds of eight | No |
| The timeout of a recipient that is not silent includes twice the producer's own queue | No time. False dials: 2 → 0 | Yes |
| The last chunks wait for a blocked near recipient, instead of going to a distant one | 37; 49 | No: a near peer could hold up the scatter by reading slowly |
| No repeats at all, as a bound for fewer of them | None in most blocks, and seconds lost in the others | No |
| A window of unacknowledged chunks, for all recipients or for each; no repeat before the acknowledgement | Under 10, also with segments of 34,000 bytes | No |
| The own queue is no penalty in turns and suspensions | 14, which is noise | No |

**The simulator's queue is shorter than a real host's.** On hosts with emulated steal time, up to 34 MiB were unacknowledged, TCP retransmitted 7 to 15 MB, and the producer sent 81 to 110 MiB.
With real processes on one loaded machine, a producer and its tunnel were paused for two thirds of the time. The queue reached 700, but every variant sent 1.05 to 1.12 copies, and the machine's load hid any difference in time.
So the window for each recipient is the next thing to try on hosts: while the lowest recent acknowledgement is 60 late, at most its share of the link for a round trip and 60.

## A roster with a slow majority

The scatter ran at the roster's median rate. Cells are the last fast node and the last slow one, with 30 fast and 45 slow nodes in two regions, or four and five in one (*).

| Slow links, witness | Median rate | Always 1 Gbit/s | First copy within 750 | **Chosen** |
|---|--:|--:|--:|--:|
| 100 Mbit/s up only, 30 MiB, three blocks* | 3,400; 3,407 | 480; 640 | 819; 831 | 530; 668 |
| 100 Mbit/s, 30 MiB, two blocks | 3,378; 3,577 | 877; 4,629 | 1,220; 4,343 | 945; 4,607 |
| 100 Mbit/s, 14 MiB | 1,494; 1,564 | | | 820; 1,790 |
| 100 Mbit/s, 5 MiB | 631; 690 | 366; 817 | | the median rate |
| 200 Mbit/s, 30 MiB* | 1,409; 1,421 | | 883; **1,564** | the median rate |

Every faster scatter delays the slow nodes, whose uplinks fill with pushes. So it is faster only if they would miss the deadline anyway.
Turns in proportion to each uplink removed half or more of that delay. That needs a second rate in the link's policy, and was not built.
The table used the longest round trip for that forecast, which let one distant node make the majority late. It is now the median ([619](bugs/bug-619-distant-node-accelerates-scatter.md)), so the row with 14 MiB may differ.

## What else failed

| Attempt | Result |
|---|---|
| A silent recipient's chunks are repeated without waiting for other offers | Behind lossy paths: 1,305 → 1,307, and 1,244 → 1,260 |
| An optional repeat ends at its acknowledgement | 75% inverted offers: 1,520 → 2,154. Its missing spread is what moves a liar's turn back |
| Only the 64 least recently sent absent chunks are candidates | 1,520 → 1,502, which is noise |
