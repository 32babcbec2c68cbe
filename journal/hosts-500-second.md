# The main job on 500 hosts, a second time

**The deadline is still missed.** With a fifth failing and returning, 8 of 30 blocks were late, as many as with 0.5.0 on the same hosts. The last node's median was 1,137 ms against 1,338, and its mean 1,307 against 1,378.
That median is within twice the floor, 1,234, but **two of the three runs are not, and the gain is within the range of the runs.** 800 hosts were not run: the provider again refused more than 500.

**The questions.** [100 hosts](hosts-sockets.md) cannot answer these: the last of more hosts is a more extreme one.

1. With a fifth failing and returning, is any block late, and is the last node's median within twice the floor? How does 0.5.0 do on the same hosts?
2. How do the time and the CPU time compare with the bare relay's?
3. Are private nodes on time, with a fifth behind sentries?
4. At which block interval do blocks become late, and does the network recover from an overload?

**Method.** As in [the first series](hosts-500.md), with `6495722d` and `35fd2bdb`, both with fat LTO. These hosts had under half of that series' steal time, so do not compare the two.
From the fifth run to the eleventh, host 328, which had the most steal time in the first four, produced blocks 4 and 5. Each row is one run, in this order, and none was discarded. A median in this table is the upper one.
Every witness arrived and verified, and no honest peer was penalized. [`hosts-500-second-reads.csv.xz`](hosts-500-second-reads.csv.xz) has every read of the six runs of 60 MiB with the new code.

| Run | Median | Worst | 2/3 of nodes | Late blocks | Late reads | Relay CPU | Host CPU | Steal | Download |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| New, faults | 1,414 | 1,837 | 872 | 3 of 10 | 3 | 263 | 1,064 | 141 | 1.08 |
| 0.5.0, faults | 1,235 | 1,547 | 869 | 2 of 10 | 2 | 255 | 1,101 | 174 | 1.08 |
| New | 1,167 | 1,295 | 827 | 0 of 8 | 0 | 214 | 958 | 145 | 1.02 |
| Bare relay | 1,402 | 1,615 | 1,018 | 1 of 8 | | 192 | 876 | 128 | 1.00 |
| New, faults, seed 2 | 1,128 | 1,610 | 857 | 1 of 10 | 384 | 260 | 1,052 | 133 | 1.07 |
| 0.5.0, faults, seed 2 | 1,390 | 2,112 | 863 | 3 of 10 | 3 | 255 | 1,098 | 165 | 1.07 |
| New, seed 2 | 1,307 | 1,751 | 829 | 1 of 8 | 1 | 215 | 961 | 132 | 1.02 |
| Bare relay | 1,568 | 1,824 | 1,053 | 4 of 8 | | 192 | 865 | 145 | 1.00 |
| New, faults, seed 3 | 1,332 | 2,105 | 878 | 4 of 10 | 394 | 259 | 1,070 | 147 | 1.08 |
| 0.5.0, faults, seed 3 | 1,396 | 1,819 | 865 | 3 of 10 | 401 | 258 | 1,109 | 184 | 1.08 |
| New, seed 3 | 1,156 | 1,543 | 836 | 1 of 8 | 1 | 217 | 959 | 145 | 1.02 |
| Bare relay | 1,469 | 1,856 | 1,068 | 3 of 8 | | 193 | 855 | 135 | 1.00 |
| New, a fifth behind sentries | 1,153 | 1,175 | 943 | 0 of 8 | 0 | 234 | 949 | 132 | 1.03 |
| New, one producer, a block every second | 1,081 | 1,633 | 810 | 1 of 16 | 1 | 198 | 858 | 95 | 1.01 |
| The same every 750 ms | 1,278 | 1,417 | 847 | 0 of 16 | 0 | 190 | 834 | 78 | 1.01 |
| The same every 500 ms, and then every 2 s | 2,045 | 4,929 | 1,029 | 20 of 28 | 4,661 | | | | 1.02 |
| New, faults, 40 MiB | 851 | 1,012 | 632 | 0 of 10 | 0 | 189 | 785 | 117 | 1.08 |
| New, faults, 20 MiB | 573 | 657 | 409 | 0 of 10 | 0 | 132 | 543 | 86 | 1.08 |

The bare relay had 112 late reads of 11,976, and always publishes from host 0, which had little steal time.

## Where the time went

The run with faults and seed 3, which is the worst of the three. The last table omits six further reads in Singapore that resemble node 398's.

| Backend | Nodes | Blocks | Floor, ms | Last node: median, ms | Worst, ms | Late reads | Without a timeline |
|---|--:|--:|--:|--:|--:|--:|--:|
| hosts | 500 | 10 | 617 | 1332 (2.16 floors) | 2105 (3.41 floors) | 394 of 4390 | 0 |

| Phase, ms after the publish call | 50% | 90% | Last | Last, worst block |
|---|--:|--:|--:|--:|
| producer: received, hashed and signed | 37 | 37 | 37 | 373 |
| producer: commitment on disk | 39 | 39 | 39 | 407 |
| producer: first copy sent | 575 | 575 | 575 | 872 |
| announcement | 112 | 154 | 165 | 501 |
| commitment on disk | 115 | 157 | 208 | 519 |
| first chunk | 133 | 172 | 271 | 561 |
| last chunk | 848 | 877 | 1278 | 1944 |
| read by the validator | 854 | 885 | 1332 | 2105 |

| Mean ms for a block | First 90% of receivers | Last 10% | Producer |
|---|--:|--:|--:|
| **From the publish call to the read** | 928 | 1021 |  |
| Waiting for the announcement | 136 (15%) | 168 (16%) |  |
| Receiving, at the estimated rate | 476 (51%) | 439 (43%) |  |
| Waiting for offers: no peer had the chunks | 220 (24%) | 195 (19%) |  |
| Waiting for peers to send offered chunks | 57 (6%) | 73 (7%) |  |
| Event loop late: busy, or without a core | 31 (3%) | 128 (13%) |  |
| The validator's read, after all of that | 9 (1%) | 17 (2%) |  |
| **Upload, during the download or the first copy** | 783 | 836 | 539 |
| Sending, at the paced rate | 576 (74%) | 414 (50%) | 483 (90%) |
| Waiting for TCP: full sockets | 0 (0%) | 1 (0%) | 0 (0%) |
| Waiting for peers: nothing requested or accepted | 170 (22%) | 285 (34%) | 2 (0%) |
| Event loop late: busy, or without a core | 31 (4%) | 128 (15%) | 50 (9%) |
| On disk: the commitment | 5 (1%) | 7 (1%) | 4 (1%) |
| **The kernel's figures, against that time** | 783 | 836 | 539 |
| Computing: all threads | 202 (26%) | 223 (27%) | 152 (28%) |
| Computing: the event loop | 171 (22%) | 184 (22%) | 112 (21%) |
| Event loop in the run queue | 107 (14%) | 177 (21%) | 58 (11%) |
| Steal time, per core | 40 (5%) | 162 (19%) | 96 (18%) |
| **Frames received** | 1896 | 1812 | 703 |
| **Copies sent** | 1.06 | 0.77 | 1.00 |
| **Lowest uplink estimate, Mbit/s** | 542 | 448 | 1000 |
| **Lowest downlink estimate, Mbit/s** | 1000 | 1000 |  |

| Last or late | Read | Block's 90% | Largest excess | Run queue, steal, throttled | Copies sent | Stalled peers | Downlink estimate |
|---|--:|--:|--:|--:|--:|--:|--:|
| node 328 (california), block 3 | 2105 | 885 | core +1130 | 1160, 1145, - | 0.00 | 2 | 1342 |
| node 420 (singapore), block 5 | 1821 | 1578 | core +707 | 660, 995, - | 0.00 | 0 | 1253 |
| node 354 (california), block 4 | 1726 | 1360 | core +599 | 552, 870, - | 0.01 | 0 | 1296 |
| node 398 (singapore), block 5 | 1628 | 1578 | offers +705 | 217, 150, - | 0.47 | 0 | 1250 |
| node 5 (frankfurt), block 5 | 1622 | 1578 | offers +522 | 339, 665, - | 0.00 | 0 | 1173 |
| node 419 (singapore), block 5 | 1616 | 1578 | core +478 | 335, 805, - | 0.00 | 0 | 1198 |

The largest excess of all 400 last or late reads: core 13, offers 384, peers 3.

## The two causes

**A receiver without its cores.** The reads of the six runs, by the share of its time that the reader's host lost. The eight blocks of host 328 are left to the next paragraph.

| Steal time | Reads | Median | 99% | Worst | Late | Mean upload, MiB |
|---|--:|--:|--:|--:|--:|--:|
| Under 10% | 18,916 | 815 | 957 | 1,156 | 0 | 64 |
| 10 to 30% | 1,787 | 835 | 999 | 1,303 | 0 | 49 |
| 30 to 50% | 517 | 848 | 1,126 | 1,532 | 2 | 13 |
| 50 to 60% | 271 | 894 | 1,353 | 1,837 | 2 | 2 |
| Over 60% | 63 | 1,043 | 2,104 | 2,104 | 2 | 1 |

With 0.5.0, the last three rows had medians of 893, 947 and 1,095, and uploads of 24, 9 and 3 MiB, in runs that all had faults. Among hosts with under 10%, the last node's median with faults is 962, and 0.5.0's 967.
Host 328 was the last node of most late blocks. Without faults it took a median of 1,085 and at most 1,751, against the bare relay's 1,116 and 1,729: **its worst read does not beat the bare relay's.**
On four of five other busy hosts it does, by 130 to 580.

**A producer without its cores.** Host 328 lost 49 to 71% while it published. Four of its eight blocks were late, with 777 of the 783 late reads. With 0.5.0, two of four were, with 400.
It needed up to 373 ms to sign. [Its bytes then wait in its own host](hosts-sockets.md#the-producer).

## The answers

1. Yes. One host in 500 decides, as a receiver or as the producer. Nine tenths of the nodes finish within 1.45 times the floor.
2. Without faults, the last node's median is 0.85 of the bare relay's, and the CPU time 1.12 times. [Fewer offers](fewer-offers.md) saved 18% of the frames and 4% of the host's CPU time against 0.5.0, but **the relay's own rose by 2%**, where the simulator had predicted 5% less.
   That was not traced. The suspects are [the header's own commit](durable-updates.md), and the thread that measures the heap.
3. Yes, in one run of eight blocks.
4. 750 ms still fits. At 500 ms, which is 107% of the links, each block took 170 ms longer than the one before, so the network carries one in about 670 ms: 80% of the link rate.
   After twelve such blocks, witnesses of 60 MiB came every 2 s, and took 3,448, 1,756, 1,087 and 1,233. Witnesses of 1 KiB between them waited their turn, for up to 3.8 s.

**What stands in the way.** The last read of the worst block waited 1,160 ms for a core, at a host that uploaded nothing. The tunnel takes more of such a host's time than the relay, and the bare relay is as late there.
A starved producer has more room: 150 to 250 ms against the bare relay on 100 hosts. A bound on its unacknowledged bytes, and no repeat before the acknowledgement, [gained nothing in the simulator](scatter-recovery.md), whose host queue is too short, and has not run on hosts.
`first_copy_sent_at` still ends at the last write, as the API documents, so the acknowledgements were sampled from outside.
