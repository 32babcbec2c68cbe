# The bounded scatter, the rate controller and the new event loop on 97 hosts

**The question.** The scatter, the rate controller, the rule for starved nodes and the event loop's rounds were designed in the simulator and on one machine.
Neither has real steal time, real round trips under real TCP, or a kernel that shares two cores with the relay, and the simulator has twice missed what hosts then showed.
Does the new code deliver at least as fast as 0.4.0 and the bare relay on such hosts, with and without faults, and at what CPU time?
97 hosts is the smallest existing scenario that has all six regions and more nodes than a scatter has recipients.

**Method.** Virtual machines with 2 cores and 1 Gbit/s, an MTU of 60,000, and tunnels that use the same cores. 60 MiB every 2 s unless the scenario says otherwise. `new` is `072bb22`
and `old` is 0.4.0. Each row is one run of `benchmarks/python/run_series.py`, in this order. Times are ms, and CPU and steal times are per block at the mean host.

| Run | Median | Worst | 2/3 of nodes | Late blocks | Relay CPU | Host CPU | Steal | Download | Busiest upload |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| new roster | 1280 | 1554 | 922 | 1 | 238 | 1006 | 436 | 1.03 | 1.62 |
| old roster | 1313 | 1464 | 865 | 0 | 249 | 1018 | 414 | 1.03 | 1.50 |
| bare-relay roster | 1046 | 1347 | 881 | 0 | 203 | 900 | 371 | 1.00 |  |
| new roster seed=2 | 1249 | 1432 | 861 | 0 | 228 | 940 | 370 | 1.03 | 1.59 |
| old roster seed=2 | 1220 | 1315 | 834 | 0 | 247 | 1027 | 452 | 1.03 | 1.54 |
| bare-relay roster | 1295 | 1547 | 948 | 2 | 203 | 886 | 389 | 1.00 |  |
| new roster seed=3 | 1278 | 1850 | 869 | 1 | 228 | 973 | 387 | 1.03 | 1.65 |
| old roster seed=3 | 1396 | 1598 | 844 | 2 | 246 | 999 | 413 | 1.03 | 1.53 |
| bare-relay roster | 1692 | 2084 | 974 | 7 | 206 | 908 | 458 | 1.00 |  |
| new roster-faults | 1425 | 1699 | 979 | 2 | 273 | 1089 | 504 | 1.08 | 1.80 |
| old roster-faults | 1639 | 2149 | 1016 | 5 | 299 | 1146 | 506 | 1.09 | 1.70 |
| new mesh | 1465 | 1683 | 1146 | 2 | 298 | 1012 | 461 | 1.05 | 1.71 |
| old mesh | 1435 | 1559 | 1116 | 1 | 308 | 1028 | 401 | 1.05 | 1.66 |
| new sentries | 1502 | 1572 | 1101 | 3 | 255 | 1018 | 463 | 1.03 | 1.78 |
| old sentries | 1358 | 1650 | 990 | 1 | 254 | 1009 | 353 | 1.03 | 1.62 |
| new load-1000-ms | 2013 | 2742 | 889 | 15 | 208 | 883 | 246 | 1.02 | 1.58 |
| old load-1000-ms | 1888 | 2788 | 873 | 15 | 233 | 930 | 330 | 1.03 | 1.54 |
| new roster-faults seed=2 | 1473 | 1609 | 921 | 2 | 271 | 1075 | 466 | 1.08 | 1.98 |
| old roster-faults seed=2 | 1453 | 2894 | 926 | 2 | 296 | 1146 | 508 | 1.09 | 2.15 |

The runs without faults have 8 blocks, those with faults 10, the mesh and the sentries 6, and the load 16. Every witness arrived and verified.

## What this shows

- **Without faults, the last node is no faster than in 0.4.0.** The difference between the builds is smaller than that between two runs. With 97 hosts, 0.4.0 has only 39 recipients, so the bounded scatter can gain nothing here.
- **Two thirds of the nodes are 25 to 57 ms slower,** and 111 ms slower behind sentries (one run). The simulator shows such a loss too. It was not split among the changes.
- **With faults, the worst block is shorter:** 1,699 and 1,609 against 2,149 and 2,894. Both builds have late blocks.
- **The relay's CPU time fell by only 6%,** to 1.13 times the bare relay's. On one machine it fell by 15% or more. These hosts had so much steal time that the bare relay needed 203 ms, against 131 on [401 hosts](hosts-401.md).
- **The last node without faults is a host that loses about half of its time or more to steal time.** The rule for starved nodes works as designed: most of them sent under 0.1 copies. That was expected to bring them in before the bare relay's last node, and it did in two of three pairs.
- **A wait for a core still lowers the rate estimates,** to no less than half of the configured rate.

**Not measured.** Later commits widened a starved node's request window, shortened the request queues and changed the scatter's repeats. Every run also began within seconds of
a start, when a node still has [about a third more neighbors](mass-restarts.md) than later. A network that has run for over a minute may be slower.

## Where the time went

The first run of `new`, from `witness-testnet breakdown`.

| Backend | Nodes | Blocks | Floor, ms | Last node: median, ms | Worst, ms | Late reads | Without a timeline |
|---|--:|--:|--:|--:|--:|--:|--:|
| hosts | 97 | 8 | 617 | 1280 (2.08 floors) | 1554 (2.52 floors) | 1 of 768 | 0 |

| Phase, ms after the publish call | 50% | 90% | Last | Last, worst block |
|---|--:|--:|--:|--:|
| producer: received, hashed and signed | 54 | 54 | 54 | 108 |
| producer: commitment on disk | 61 | 61 | 61 | 115 |
| producer: first copy sent | 619 | 619 | 619 | 784 |
| announcement | 103 | 149 | 175 | 229 |
| commitment on disk | 104 | 159 | 179 | 232 |
| first chunk | 121 | 178 | 197 | 252 |
| last chunk | 889 | 1011 | 1278 | 1554 |
| read by the validator | 895 | 1024 | 1280 | 1554 |

| Mean ms for a block | First 90% of receivers | Last 10% | Producer |
|---|--:|--:|--:|
| **From the publish call to the read** | 906 | 1164 |  |
| Waiting for the announcement | 101 (11%) | 89 (8%) |  |
| Receiving, at the estimated rate | 485 (53%) | 434 (37%) |  |
| Waiting for offers: no peer had the chunks | 184 (20%) | 182 (16%) |  |
| Waiting for peers to send offered chunks | 79 (9%) | 140 (12%) |  |
| Event loop late: busy, or without a core | 52 (6%) | 313 (27%) |  |
| The validator's read, after all of that | 5 (1%) | 5 (0%) |  |
| **Upload, during the download or the first copy** | 800 | 1070 | 579 |
| Sending, at the paced rate | 553 (69%) | 73 (7%) | 488 (84%) |
| Waiting for TCP: full sockets | 1 (0%) | 0 (0%) | 0 (0%) |
| Waiting for peers: nothing requested or accepted | 188 (24%) | 674 (63%) | 2 (0%) |
| Event loop late: busy, or without a core | 52 (6%) | 313 (29%) | 86 (15%) |
| On disk: the commitment | 6 (1%) | 10 (1%) | 4 (1%) |
| **The kernel's figures, against that time** | 800 | 1070 | 579 |
| Computing: all threads | 201 (25%) | 228 (21%) | 166 (29%) |
| Computing: the event loop | 167 (21%) | 174 (16%) | 116 (20%) |
| Event loop in the run queue | 131 (16%) | 283 (27%) | 111 (19%) |
| Steal time, per core | 108 (13%) | 551 (51%) | 250 (43%) |
| **Frames received** | 1576 | 1247 | 851 |
| **Copies sent** | 1.04 | 0.12 | 1.00 |
| **Lowest uplink estimate, Mbit/s** | 615 | 500 | 500 |
| **Lowest downlink estimate, Mbit/s** | 701 | 580 |  |

| Last or late | Read | Block's 90% | Largest excess | Run queue, steal, throttled | Copies sent | Stalled peers | Downlink estimate |
|---|--:|--:|--:|--:|--:|--:|--:|
| node 37 (london), block 7 | 1554 | 1154 | core +559 | 412, 885, - | 0.02 | 0 | 580 |
| node 14 (frankfurt), block 6 | 1383 | 1179 | core +370 | 289, 885, - | 0.01 | 0 | 1200 |
| node 59 (virginia), block 1 | 1313 | 1057 | core +360 | 228, 785, - | 0.02 | 0 | 1000 |
| node 10 (frankfurt), block 2 | 1280 | 985 | core +390 | 377, 785, - | 0.03 | 0 | 1062 |
| node 14 (frankfurt), block 3 | 1272 | 1024 | core +335 | 259, 770, - | 0.06 | 0 | 1200 |
| node 24 (frankfurt), block 5 | 1235 | 1009 | core +455 | 419, 580, - | 0.02 | 0 | 1223 |
| node 38 (london), block 0 | 1187 | 983 | core +442 | 399, 690, - | 0.01 | 0 | 1000 |
| node 80 (singapore), block 4 | 1182 | 1016 | core +379 | 301, 680, - | 0.00 | 0 | 1170 |

The largest excess of all 8 last or late reads: core 8.
