# Repeatable runs on several hosts

## Problem

Each comparison on hosts was typed by hand, the bare relay was outside the repository, and nothing measured the
validator stand-in's CPU. Hosts are paid for by the second, so idle time between runs matters.

## Decisions

- **No coordinator.** Every host derives the same timetable from the list of runs and one start time. A run of ten
  blocks takes 33 s, of which 8 are setup; relays were ready after about 1 s.
- **The start time comes from the clock exchange.** A typed time needs a margin for the slowest host to start.
  Fresh hosts were up to 47 ms from host 0. After one step they were within 2.3 ms, 90 s later.
- **CPU is sampled from outside,** in `/proc`, so that it works with the builds of older commits.
- **Scenarios are flattened on the host,** because those builds do not read `extends`.
- **The bare relay** now checks each chunk's hash, and accepts any node count: its last cell may be smaller. With one
  core its median is 1,381 ms, against 1,376 for the program that it replaces; with two, 845 against 885.

## A wrong guess

One port for all peer benchmarks seemed safe, since runs do not overlap. The second run of the bare relay below lost
107 connections and never delivered. It followed libtorrent, which verifies its files after the run while it still
listens, so the bare relay most likely dialed that. Each run now has its own port. That fix was tried on loopback only.

## First series

97 virtual machines (AMD EPYC) in six regions, 1 Gbit/s, MTU 60,000, traffic through tunnels that use the same cores.
`release` is `d7c1c22` and `first` is `140d608`. One run in each row, in this order. With 2 cores:

| Run | Hosts | Blocks | Median | Worst | 2/3 of nodes | Held | Late blocks | Violations | Relay CPU | Validator CPU | Host CPU | Steal | RSS MiB | Download | Padding | Busiest upload |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bare-relay 97/roster | 97/97 | 10 | 845 | 1088 | 706 | 845 | 0 |  | 157 |  | 944 | 81 |  | 1.00 |  |  |
| release 97/roster | 97/97 | 10 | 837 | 879 | 790 | 832 | 0 | 0 | 311 | 47 | 1233 | 156 | 332 | 1.01 | 0.05 | 1.27 |
| release 97/roster-faults | 97/97 | 10 | 929 | 1361 | 862 | 923 | 0 | 0 | 352 | 57 | 1346 | 150 | 333 | 1.02 | 0.08 | 1.41 |
| release 97/mesh | 97/97 | 10 | 1107 | 1166 | 979 | 1105 | 0 | 0 | 336 | 47 | 1223 | 120 | 331 | 1.03 | 0.07 | 1.46 |
| release 97/sentries | 97/97 | 10 | 893 | 948 | 804 | 890 | 0 | 0 | 313 | 47 | 1217 | 122 | 332 | 1.01 | 0.04 | 1.31 |
| first 97/roster chain.block_count=6 | 97/97 | 6 | 1464 | 1627 | 1388 | 1431 | 2 | 2 | 386 | 44 | 1442 | 135 | 329 | 1.06 | 0.10 | 1.51 |
| gossipsub-node 97/roster chain.block_count=4 chain.block_interval_ms=5000 | 97/97 | 4 | 2008 | 2014 | 1751 | 2008 | 4 |  | 960 |  | 2491 | 414 |  | 1.81 |  |  |
| libtorrent 97/roster chain.block_count=4 chain.block_interval_ms=5000 --torrent-per-block | 97/97 | 4 | 2581 | 2702 | 2254 | 2581 | 4 |  | 916 |  | 2228 | 152 |  | 1.02 |  |  |
| bare-relay 97/roster | 97/97 | 10 | inf | inf | inf | inf | 10 |  | 113 |  | 710 | 57 |  | 0.59 |  |  |
| release 97/roster-faults | 97/97 | 10 | 935 | 1218 | 844 | 930 | 0 | 0 | 358 | 59 | 1369 | 184 | 333 | 1.03 | 0.08 | 1.43 |
| release 97/roster kernel=stock | 97/97 | 10 | 844 | 870 | 805 | 840 | 0 | 0 | 314 | 48 | 1254 | 177 | 332 | 1.01 | 0.05 | 1.28 |
| release 97/load-1000-ms | 97/97 | 16 | 978 | 1797 | 892 | 968 | 1 | 1 | 264 | 46 | 1119 | 139 | 335 | 1.05 | 0.03 | 1.48 |

With 1 core, on other hosts:

| Run | Hosts | Blocks | Median | Worst | 2/3 of nodes | Held | Late blocks | Violations | Relay CPU | Validator CPU | Host CPU | Steal | RSS MiB | Download | Padding | Busiest upload |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bare-relay 97/roster | 97/97 | 10 | 1381 | 1932 | 1154 | 1381 | 3 |  | 113 |  | 778 | 189 |  | 1.00 |  |  |
| release 97/roster chain.block_count=6 | 97/97 | 6 | 5053 | 10492 | 2354 | 4790 | 6 | 6 | 376 | 45 | 1419 | 419 | 332 | 1.19 | 0.12 | 2.18 |
| release 97/faults-40-mib | 97/97 | 10 | 1551 | 3585 | 1336 | 1525 | 5 | 5 | 282 | 36 | 1088 | 268 | 332 | 1.14 | 0.13 | 1.83 |

- The relay is about a quarter of its host's CPU time; most of the rest is the tunnels and the kernel.
- In both runs with faults and 2 cores, the worst block is the first for which the crashed nodes are due again.
- Stock kernel settings changed nothing. The large MTU probably hides slow start.

## The swarm

Three more sets of hosts, with one run in each row. `swarm-1` is `21604d9` and `swarm-2` is `aa48356`, both with
[batched rounds](cpu-roofline.md); the first also wrote responses in pieces of 1 MiB. A script polled the status of every
eighth relay ten times a second. Both sets with 2 cores had far more steal time than the first series.

Set 1, 2 cores:

| Run | Hosts | Blocks | Median | Worst | 2/3 of nodes | Held | Late blocks | Violations | Relay CPU | Validator CPU | Host CPU | Steal | RSS MiB | Download | Padding | Busiest upload |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bare-relay 97/roster | 97/97 | 10 | 1283 | 1732 | 827 | 1283 | 2 |  | 207 |  | 980 | 192 |  | 1.00 |  |  |
| swarm-1 97/roster | 97/97 | 10 | 1754 | 1910 | 972 | 1745 | 8 | 8 | 283 | 55 | 1202 | 279 | 360 | 1.09 | 0.03 | 1.76 |
| swarm-1 97/roster-faults | 97/97 | 10 | 4192 | inf | 1356 | 3998 | 10 | 12 | 361 | 56 | 1497 | 320 | 360 | 1.15 | 0.09 | 2.34 |
| swarm-1 97/sentries chain.block_count=6 | 97/97 | 6 | 2403 | 3350 | 1102 | 2103 | 6 | 6 | 293 | 54 | 1214 | 300 | 357 | 1.07 | 0.08 | 2.05 |
| swarm-1 97/load-1000-ms | 96/97 | 16 | inf | inf | 960 | inf | 16 | 19 | 266 | 53 | 1102 | 215 | 361 | 1.09 | 0.02 | 1.66 |
| release 97/roster chain.block_count=6 | 97/97 | 6 | 1306 | 1482 | 905 | 1250 | 0 | 0 | 420 | 62 | 1378 | 311 | 330 | 1.04 | 0.09 | 1.41 |
| swarm-1 97/roster chain.block_count=6, larger batches and fewer offers | 97/97 | 6 | 1322 | 1937 | 885 | 1282 | 2 | 2 | 255 | 56 | 1099 | 255 | 356 | 1.08 | 0.05 | 1.65 |
| swarm-1 97/roster chain.block_count=6, the rate estimate never falls | 97/97 | 6 | 1784 | 1875 | 949 | 1731 | 6 | 6 | 285 | 58 | 1208 | 349 | 357 | 1.08 | 0.06 | 1.68 |

Set 2, 2 cores:

| Run | Hosts | Blocks | Median | Worst | 2/3 of nodes | Held | Late blocks | Violations | Relay CPU | Validator CPU | Host CPU | Steal | RSS MiB | Download | Padding | Busiest upload |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bare-relay 97/roster | 97/97 | 10 | 1256 | 1681 | 969 | 1256 | 2 |  | 195 |  | 899 | 251 |  | 1.00 |  |  |
| swarm-2 97/roster chain.block_count=6 | 97/97 | 6 | 1586 | 1760 | 861 | 1583 | 4 | 4 | 234 | 47 | 1001 | 254 | 357 | 1.03 | 0.05 | 1.50 |
| release 97/roster chain.block_count=6 | 97/97 | 6 | 1242 | 1377 | 920 | 1214 | 0 | 0 | 347 | 58 | 1176 | 422 | 332 | 1.01 | 0.09 | 1.25 |
| swarm-2 97/roster-faults | 97/97 | 10 | 2150 | 2468 | 929 | 2148 | 10 | 10 | 300 | 48 | 1152 | 391 | 359 | 1.12 | 0.05 | 1.97 |
| release 97/roster-faults | 97/97 | 10 | 1184 | 1707 | 905 | 1120 | 1 | 1 | 340 | 62 | 1208 | 415 | 333 | 1.03 | 0.08 | 1.39 |
| swarm-2 97/sentries chain.block_count=6 | 97/97 | 6 | 1978 | 2352 | 971 | 1977 | 6 | 6 | 248 | 46 | 986 | 355 | 356 | 1.04 | 0.05 | 1.68 |
| swarm-2 97/mesh chain.block_count=6 | 97/97 | 6 | 1720 | 1905 | 1182 | 1710 | 5 | 5 | 250 | 47 | 975 | 326 | 356 | 1.05 | 0.07 | 1.96 |

Set 3, 1 core:

| Run | Hosts | Blocks | Median | Worst | 2/3 of nodes | Held | Late blocks | Violations | Relay CPU | Validator CPU | Host CPU | Steal | RSS MiB | Download | Padding | Busiest upload |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| bare-relay 97/roster | 97/97 | 10 | 1350 | 1779 | 1003 | 1350 | 2 |  | 96 |  | 667 | 153 |  | 1.00 |  |  |
| swarm-2 97/roster chain.block_count=6 | 97/97 | 6 | 1666 | 2035 | 1340 | 1655 | 6 | 6 | 177 | 31 | 917 | 280 | 356 | 1.05 | 0.06 | 2.18 |
| swarm-2 97/faults-40-mib | 97/97 | 10 | 1209 | 2426 | 1026 | 1207 | 2 | 2 | 162 | 24 | 774 | 203 | 355 | 1.14 | 0.08 | 2.52 |

- **The last nodes are mostly the hosts with the most steal time,** 1,200 to 2,600 ms of the 4,000 that two cores have per
  block. `d7c1c22` had such hosts too, and was 340 to 450 ms faster without faults. Why pulling costs them more was not isolated.
- **A node that was slower than the chain completed nothing.** At one block a second, two hosts of set 1 received 436 to
  823 of the 960 chunks of each of 14 blocks in a row, because they did not finish the oldest first.
- With one core and faults, both late blocks follow the return of the crashed nodes, on the host with the most steal time.
- Ten runs with other parameters were lost, because the hosts had an outdated `run_series.py`. Its `--dry-run` does not
  start the programs, so try each new kind of run on loopback first.

## The series of `78af703`

[The figures of 0.3.0](figures-0.3.0.md) has its tables. Late blocks were not traced, because the runs had no probe.

- With a block every 750 ms, an earlier build with doubled transfer durations took 1,012 / 1,120 on other hosts, against 1,403 / 1,659 here. Whether the build or the hosts made the difference is open.
- In both runs above capacity, the series stopped the producer's host before its final audit had read every witness. The checker therefore reports `lost_witness` with "no read", and
  `incomplete_history`. Those runs say nothing about the producer's disk.

## 1,000 hosts

One run of `1000/roster-faults` with 2 cores. A rehearsal on 264 hosts with 1 core and witnesses of at most 30 MiB, at `288c792`, had no late block: the worst took 1,485 with a roster and 1,427 in a mesh.
The simulator predicted at most 1,286. The hosts took up to 6,431, and 8 of 12 blocks were late.

- In blocks 0, 1, 3, 6, 8 and 9 every due node was late. The logs that were read show the announcement within 0.5 s, and then a download of up to 3.9 s at most nodes.
  Block 0 had no fault. Blocks 0, 3, 6 and 9 are each the first of a producer.
- **The producer sent too slowly.** That of block 0 had sent 33 MiB after 1.8 s and 69 after 3.8 s: 18 MiB/s on a link of 112. Its relay used a quarter of a core, it had 445 open descriptors,
  and its padding had ended before the block. That of block 6 sent 48 MiB in its first 2 s. Those of blocks 3 and 9 sent 97 and 86. What limited them is not known.
- Every relay was ready within 0.82 s of its start. Steal time per block was 230 ms at the median host, 603 at the 90th percentile and 1,880 at most. The producer of blocks 6 to 8 lost 920, and that of block 0 lost 279.
- The worst times of blocks 9 to 11 are at that producer of blocks 6 to 8, after its turn.
- A producer connects to 400 nodes. This test network delays the first packet to a new peer by up to seconds above 256 hosts, which may have distorted their measured delays.
  A fall of the producer's rate estimate would fit too. Neither was checked: only the last 2 KiB of each log were kept.
- Setting the round trip between Virginia and California reported an error, although the setting was listed afterwards.

Starting the hosts took 697 s, setting the round trips 234 s, and copying the programs about 125 s. The estimate for the last two was 155 s, so the mesh and the bare relay no longer fitted the
time that was paid for. The next attempt should use 300 to 400 hosts with 2 cores and 60 MiB first, and record the producer's peers, rate estimate and frames.
