# The main job on 500 hosts

**The deadline is missed.** With a fifth failing and returning, 14 of 30 blocks of 60 MiB were late, for 53 of 13,170 reads, and the worst took 2,350 ms.
The last node of each late block was a virtual machine that lost 62 to 75% of its time to steal time. On the same hosts 0.4.0 had 29 of 30 late, and the bare relay, without faults, 17 of 24.
**800 hosts were not run:** the provider refused more than 500.

**The questions.** The network is meant for 800 validators. The only run of that size in six regions, [on 1,000 hosts](host-series.md#1000-hosts), had 8 of 12 blocks late, with a design that has since been replaced.

1. With a fifth failing and returning, is any block late? If so, is the cause the producer, the roster's size, or single hosts?
2. How do 0.4.0 and the bare relay do on the same hosts, in alternating runs?
3. If 60 MiB is late, is the rest of the range of 20 to 60 MiB on time?
4. Do gossipsub and libtorrent keep their distance at this size?
5. Does a roster of 1,000 cost anything on real round trips? Two relays then share each host, with witnesses of half the size.

[401 hosts](hosts-401-bounded.md) cannot answer them: the last of more hosts is a more extreme one, and the simulator has twice missed what hosts showed.

**Method.** Virtual machines with 2 cores and 1 Gbit/s in six regions, an MTU of 60,000, and tunnels that use the same cores. Their processors differ by up to a factor of two.
`71514a9d` with fat LTO, and `scenarios/targets/hosts-500*.toml`: 60 MiB every 2 s, and a new producer every second block. Each row is one run, in this order, and no run was discarded.
Times are ms, a median is the upper one, and CPU and steal times are per block at the mean host. Every witness arrived and verified, and no honest peer was penalized.
[`hosts-500-reads.csv.xz`](hosts-500-reads.csv.xz) has every read of the new code with its timeline, on each host's own clock, and [`hosts-500-blocks.csv`](hosts-500-blocks.csv) every block.

| Run | Median | Worst | 2/3 of nodes | Late blocks | Late reads | Relay CPU | Host CPU | Steal | Download |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| New, faults | 1,490 | 1,789 | 952 | 4 of 10 | 36 | 295 | 1,108 | 381 | 1.08 |
| Bare relay | 1,817 | 2,043 | 1,288 | 5 of 8 | | 208 | 890 | 425 | 1.00 |
| 0.4.0, faults | 2,654 | 3,742 | 1,002 | 10 of 10 | 474 | 331 | 1,259 | 458 | 1.07 |
| New | 1,516 | 2,144 | 875 | 4 of 8 | 502 | 245 | 1,033 | 368 | 1.02 |
| New, faults, 1,000 relays, 30 MiB | 1,902 | 2,378 | 969 | 5 of 10 | 26 | 194 | 1,337 | 473 | 1.08 |
| New, faults, seed 2 | 1,475 | 1,592 | 954 | 3 of 10 | 6 | 282 | 1,095 | 346 | 1.07 |
| Bare relay | 1,586 | 1,675 | 1,161 | 6 of 8 | | 204 | 878 | 341 | 1.00 |
| 0.4.0, faults, seed 2 | 2,002 | 3,936 | 1,071 | 10 of 10 | 829 | 333 | 1,280 | 465 | 1.07 |
| New, seed 2 | 1,488 | 1,844 | 899 | 3 of 8 | 23 | 248 | 1,030 | 424 | 1.02 |
| New, faults, seed 3 | 1,726 | 2,350 | 949 | 7 of 10 | 11 | 286 | 1,122 | 405 | 1.08 |
| Bare relay | 1,530 | 2,046 | 1,236 | 6 of 8 | | 204 | 885 | 352 | 1.00 |
| 0.4.0, faults, seed 3 | 2,010 | 3,620 | 995 | 9 of 10 | 422 | 326 | 1,259 | 418 | 1.07 |
| New, seed 3 | 1,389 | 1,618 | 879 | 1 of 8 | 2 | 234 | 998 | 320 | 1.02 |
| New, faults, 40 MiB | 1,218 | 2,014 | 745 | 2 of 10 | 2 | 217 | 871 | 338 | 1.08 |
| New, faults, 20 MiB | 689 | 1,175 | 437 | 0 of 10 | 0 | 152 | 594 | 283 | 1.09 |
| New, faults, 40 MiB, another seed | 1,054 | 2,135 | 690 | 2 of 10 | 2 | 212 | 845 | 314 | 1.08 |
| gossipsub, a block every 5 s | 5,522 | 7,228 | 1,952 | 4 of 4 | | 1,148 | 2,454 | 717 | 1.82 |
| libtorrent, a block every 5 s | 2,895 | 2,977 | 2,413 | 4 of 4 | | 835 | 1,929 | 626 | 1.01 |

The bare relay had 1,130 late reads of 11,976 in its three runs, and the new code 527 in its three without faults. The bare relay, gossipsub and libtorrent always publish from host 0, which had little steal time.
The last two keep the settings that were tuned for 97 hosts. The relay's CPU time is 1.18 times the bare relay's, against a target of 1.0.

## Where the time went

The run with faults and seed 3, which is the worst of the three. The floor is one copy at 1 Gbit/s, plus the longest one-way delay.

| Backend | Nodes | Blocks | Floor, ms | Last node: median, ms | Worst, ms | Late reads | Without a timeline |
|---|--:|--:|--:|--:|--:|--:|--:|
| hosts | 500 | 10 | 617 | 1726 (2.80 floors) | 2350 (3.81 floors) | 11 of 4390 | 0 |

| Phase, ms after the publish call | 50% | 90% | Last | Last, worst block |
|---|--:|--:|--:|--:|
| producer: received, hashed and signed | 58 | 58 | 58 | 153 |
| producer: commitment on disk | 61 | 61 | 61 | 158 |
| producer: first copy sent | 600 | 600 | 600 | 675 |
| announcement | 105 | 174 | 203 | 304 |
| commitment on disk | 113 | 176 | 294 | 351 |
| first chunk | 127 | 189 | 268 | 369 |
| last chunk | 885 | 962 | 1620 | 2286 |
| read by the validator | 892 | 982 | 1726 | 2350 |

| Mean ms for a block | First 90% of receivers | Last 10% | Producer |
|---|--:|--:|--:|
| **From the publish call to the read** | 928 | 1090 |  |
| Waiting for the announcement | 123 (13%) | 148 (14%) |  |
| Receiving, at the estimated rate | 469 (51%) | 387 (35%) |  |
| Waiting for offers: no peer had the chunks | 183 (20%) | 135 (12%) |  |
| Waiting for peers to send offered chunks | 70 (8%) | 72 (7%) |  |
| Event loop late: busy, or without a core | 73 (8%) | 322 (30%) |  |
| The validator's read, after all of that | 9 (1%) | 27 (2%) |  |
| **Upload, during the download or the first copy** | 796 | 916 | 541 |
| Sending, at the paced rate | 576 (72%) | 262 (29%) | 493 (91%) |
| Waiting for TCP: full sockets | 1 (0%) | 2 (0%) | 0 (0%) |
| Waiting for peers: nothing requested or accepted | 139 (17%) | 320 (35%) | 2 (0%) |
| Event loop late: busy, or without a core | 73 (9%) | 322 (35%) | 44 (8%) |
| On disk: the commitment | 6 (1%) | 10 (1%) | 2 (0%) |
| **The kernel's figures, against that time** | 796 | 916 | 541 |
| Computing: all threads | 222 (28%) | 253 (28%) | 160 (30%) |
| Computing: the event loop | 189 (24%) | 203 (22%) | 109 (20%) |
| Event loop in the run queue | 164 (21%) | 316 (35%) | 84 (15%) |
| Steal time, per core | 102 (13%) | 424 (46%) | 130 (24%) |
| **Frames received** | 2228 | 2012 | 730 |
| **Copies sent** | 1.09 | 0.50 | 1.00 |
| **Lowest uplink estimate, Mbit/s** | 380 | 250 | 1000 |
| **Lowest downlink estimate, Mbit/s** | 1000 | 588 |  |

| Last or late | Read | Block's 90% | Largest excess | Run queue, steal, throttled | Copies sent | Stalled peers | Downlink estimate |
|---|--:|--:|--:|--:|--:|--:|--:|
| node 210 (london), block 3 | 2350 | 1065 | core +1383 | 1071, 1485, - | 0.16 | 0 | 1017 |
| node 210 (london), block 7 | 2053 | 1190 | core +931 | 821, 1100, - | 0.00 | 0 | 1167 |
| node 210 (london), block 6 | 1963 | 1212 | core +900 | 744, 1090, - | 0.00 | 0 | 1167 |
| node 40 (frankfurt), block 7 | 1751 | 1190 | core +694 | 396, 995, - | 0.02 | 0 | 1107 |
| node 210 (london), block 5 | 1734 | 969 | core +1029 | 807, 1075, - | 0.00 | 0 | 1167 |
| node 210 (london), block 9 | 1726 | 934 | core +1128 | 1114, 1095, - | 0.00 | 0 | 1167 |
| node 138 (frankfurt), block 6 | 1679 | 1212 | core +454 | 232, 890, - | 0.02 | 0 | 1397 |
| node 40 (frankfurt), block 5 | 1604 | 969 | core +714 | 414, 1125, - | 0.00 | 0 | 1107 |
| node 210 (london), block 0 | 1584 | 931 | core +966 | 839, 1065, - | 0.00 | 0 | 1000 |
| node 210 (london), block 8 | 1563 | 982 | core +885 | 913, 1000, - | 0.00 | 0 | 1167 |
| node 491 (tokyo), block 3 | 1522 | 1065 | core +753 | 536, 1040, - | 0.04 | 0 | 1177 |
| node 40 (frankfurt), block 4 | 1476 | 1010 | core +700 | 501, 970, - | 0.07 | 0 | 1107 |

The largest excess of all 14 last or late reads: core 14.

## The three causes

**A receiver without its cores.** Reads of 60 MiB in the six runs, by the share of its time that the reader's host lost during the download. The 12 blocks of host 400 are left to the next paragraph.

| Steal time | Reads | Median | 99% | Worst | Late |
|---|--:|--:|--:|--:|--:|
| Under 10% | 11,816 | 859 | 1,385 | 1,489 | 0 |
| 10 to 20% | 3,847 | 883 | 1,405 | 1,558 | 3 |
| 20 to 30% | 1,324 | 899 | 1,424 | 1,482 | 0 |
| 30 to 40% | 949 | 916 | 1,463 | 1,533 | 3 |
| 40 to 50% | 741 | 947 | 1,504 | 1,692 | 8 |
| 50 to 60% | 771 | 991 | 1,595 | 1,686 | 12 |
| Over 60% | 310 | 1,102 | 1,783 | 2,350 | 22 |

The six late reads under 40% are in one block of the third cause, which also raises the 99th percentiles.
On the two hosts that were last most often, the bare relay is no slower: without faults, the medians are 1,194 against its 1,046 on host 210, and 1,092 against 1,060 on host 40,
and the worst reads 1,867 against 1,460, and 2,144 against 1,888. Both hosts are near its producer. On busy hosts in Asia its median is 1,330 to 1,450, against 990 to 1,070.

**A producer without its cores.** Host 400 was chosen before the hosts were known, and lost 45 to 71% of its time while it published. 8 of its 12 blocks were late, with 531 late reads.
In the worst, it had signed after 248 ms and written its first copy to the sockets 562 later, but two thirds of the nodes had the block only after 1,764, and waited for offers.
The likely reason is that its kernel and tunnel were starved too; no socket was sampled. Nothing can go around the only holder of the bytes.

**A producer that has just restarted.** In the first run and in one of 40 MiB, host 0 published 2.2 s after its restart. It was still fetching missed witnesses, and its validator was reading and hashing them.
The signature came after 521 and 440 ms instead of 60, and the first of those blocks was late at 33 hosts. A real validator cannot build a block before it has executed those, but the relay should not depend on that.

One option was built: a publish reserves the API's thread against reads of older blocks, as the read of the newest block does. One loaded machine, a relay on two cores, the whole publish call of 60 MiB, three alternating runs:

| Concurrent reads of old blocks | Before: medians; worst | After: medians; worst |
|--:|---|---|
| 0 | 175 to 204; 221 | 187 to 206; 218 |
| 4 | 259 to 275; 433 | 221 to 264; 488 |
| 16 | 242 to 380; 1,728 | 247 to 277; 503 |

Host 0 had two or three reads, where that gains a tenth at most. Under a backlog of publishes it would delay the oldest block for the newest, so it was not kept.

## The answers

1. Yes. Single hosts make blocks late, as receivers or as producers. Nine tenths of the nodes finish within 1.6 times the floor.
2. With faults, the last node's median is 0.56 to 0.86 of 0.4.0's. Without, it is 0.83 to 0.94 of the bare relay's.
3. 20 MiB was on time in its one run. 40 MiB had four late reads of 8,780, all at hosts with over 60% steal time.
4. Yes: without faults, the median is about a third of gossipsub's, whose four blocks took 2,973 to 7,228, and half of libtorrent's.
5. Not measurably. Two thirds of 1,000 relays finish after 969, as 500 do after 949 to 954 with the same bytes for each host, and the producer receives 554 frames for 30 MiB, against 730 to 836 for 60.
   The late reads are at the same starved hosts, which then run two relays. That is no run on 800 hosts: those would have more such hosts.

**What stands in the way.** The links need 617, and nine tenths of the nodes finish at 982. The rest is one or two hosts in each block whose event loop waits a second for a core.
They already upload almost nothing, and the relay is a quarter of a host's work. Even the bare relay misses the deadline there.
The remedy that these figures support is the operator's: cores that other machines do not take, above all for a producer.
