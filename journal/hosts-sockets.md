# Sockets on 100 hosts

**The questions.** Three late cases appear only on real hosts. Neither the simulator nor pauses on one machine have shown their cause. About 100 hosts are the smallest set on which they were seen.

1. A producer with much steal time writes its first copy in 550 ms, but half of the nodes finish up to 950 ms later. Where do the bytes wait?
2. Why does a private node take up to 4.2 s while its sentries are on time, and a mesh node 2.4 s?
3. What does a receiver with much steal time wait for, and where does its host's CPU time go, beside the bare relay's?

**Method.** 100 virtual machines as on [500 hosts](hosts-500.md), with `b4c6ffc7` and fat LTO, and 60 MiB every 2 s. Each host read `TCP_INFO` of its sockets every 50 ms, which cost 2 to 3% of a core.
The hosts were calm, with about 2% steal time. So **steal time was emulated** by a busy loop at real-time priority on both cores, in exponentially distributed slices with a mean of 8 ms unless stated.
It stops the relay and the tunnel, but no interrupt. Each row is one run of 8 or 10 blocks, in this order. Times are ms.

| Hosts | Run | Last node: median, worst | 2/3 of nodes | Late blocks | Relay CPU |
|---|---|--:|--:|--:|--:|
| Calm | Roster | 897, 946 | 817 | 0 | 198 |
| | A fifth behind sentries | 1,041, 1,097 | 942 | 0 | 215 |
| | Mesh of degree 6 | 1,154, 1,357 | 995 | 0 | 244 |
| | Bare relay | 1,146, 1,419 | 908 | 0 | 178 |
| Two producers lose 68%, four receivers 72% | Roster: blocks 0 to 3, of those producers | 1,424, 1,619 | 1,087 to 1,376 | 1 | |
| | Blocks 4 to 7, of healthy producers | 1,185, 1,217 | 831 to 861 | 0 | |
| | Bare relay, from the first of those producers | 1,617, 1,738 | 1,354 | 7 | 172 |
| Each loses 1 to 55% | Sentries | 1,486, 1,572 | 1,187 | 3 | 214 |
| | Mesh | 1,403, 1,511 | 1,192 | 1 | 235 |
| Loss, jitter, reordering or pauses in each region | Sentries | 1,491, 1,629 | 994 | 3 | 224 |
| | Sentries with CUBIC | 1,335, 1,712 | 1,008 | 1 | 219 |

## The producer

**The bytes wait in its own host, sent but unacknowledged.** The worst block, in MiB:

| ms after the publish call | 291 | 539 | 866 | 1,058 | 1,212 | 1,487 |
|---|--:|--:|--:|--:|--:|--:|
| Acknowledged | 3 | 17 | 25 | 52 | 71 | 81 |
| In the sockets | 12 | 28 | 34 | 11 | 4 | 1 |
| Of that, unsent | 0 | 2 | 4 | 1 | 0 | 0 |
| Retransmitted segments | 3 | 56 | 174 | 233 | 236 | 238 |

- The host delivered about 60 MiB/s, and the relay wrote 119. Its uplink estimate stayed at 1,000 Mbit/s, because the tolerance for its own pauses hid the queue.
- TCP retransmitted 118 to 262 segments for each block, up to 15 MB at this MTU, against one at a healthy producer. The bare relay, with at most 17 MiB in its sockets, retransmitted 64.
- The scatter took the backlog for lost chunks. It began to repeat while over a third of the first copy was unacknowledged, and sent 81 to 110 MiB.
- 60 MiB were acknowledged after 880 to 1,160 ms. The bare relay, which does not hash first, needed 850.
- A healthy producer sent 94 MiB too, from its idle uplink.

## Private nodes and meshes

**4.2 s was not reproduced, nor the mesh's 2.4 s.** Inside a region, 0.5% loss, 12 ms of jitter and 5% of reordered packets cost private nodes nothing with either algorithm: they took 0.8 to 1.2 s.
The only late read of a private node took 1,574, at a host that lost 35% in slices of 50 ms. Pauses there ended in loss recoveries that TCP later undid, and each stalled one of its only two connections for about 200 ms.
So the guess that BBR collapses on a short path with jitter was wrong again. Pauses of the node's own host are the one trigger that was found.

## Receivers

A host that loses 72% reads after 1,130 to 1,220. Its receive queues mostly hold under 1 MiB, so it waits for the tunnel's thread, where every packet in either direction costs.
It receives on 17 to 36 connections, and still uploads up to half a copy: once 15 MiB, in the eighth block of its starvation.

`perf` of one calm receiver, in samples of 0.67 ms during five blocks:

| | Relay | Bare relay |
|---|--:|--:|
| Event loop | 1,275 | 1,070 |
| API thread, which the bare relay lacks | 229 | |
| Tunnel | 2,613 | 2,166 |
| The kernel's workers for the network device | 947 | 803 |

Control frames cost more in the tunnel than in the relay. Apart from the passes over the bytes, no function of the event loop has 2%.

## The first changes

**The question.** The choice of congestion control, the offers and the starved state have changed. Do real hosts confirm the simulator, before a run with eight times as many?

`19426c72` against `b4c6ffc7`, both without LTO, on 100 other hosts that had about 10% of real steal time. Each cell is one run, and the runs of a row alternated: the last node's median and worst block.

| Case | Before | After |
|---|---|---|
| A fifth fails and returns | 1,278, 1,882 | 1,150, 1,496 |
| Two producers lose a further 68%, and four receivers 72% | 2,011, 2,566; 1,817, 2,289 | 1,858, 2,124; 2,018, 2,290 |
| Sentries | | 1,310, 1,544 |
| Mesh | | 1,426, 1,583 |

A healthy node received 14 to 15% fewer frames. The relay's CPU time was the same, and so were the starved hosts' reads. No regression showed, so the [run on 500 hosts](hosts-500-second.md) followed.
