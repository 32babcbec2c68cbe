# The bounded scatter on 401 hosts

**The questions.** The [97 hosts](hosts-97.md) were too few to show what the bounded scatter was built for, and their runs began seconds after a start.

1. On 401 hosts, where [0.4.0](hosts-401.md) had 5 of 8 blocks late, is the last node faster, also with busy producers and with faults?
2. Is a network that has run for over a minute slower?
3. What do the relay and its kernel compute there, with 50 neighbors on real round trips?

One machine has neither steal time nor the cores for 401 relays at 60 MiB, and the simulator has twice missed what hosts showed.
401 is the size of the earlier series and of the target.

**Then, on 97 hosts.** Which of the request rules costs two thirds of the nodes their 25 to 57 ms? Do deeper windows help a host with much steal time?
Does such a host finish sooner if its cores never halt? Steal time cannot be produced on one machine.
Behind sentries and in a mesh, do the variants that the simulator prefers also win on those hosts?

Is a private node's occasional collapse to a fifth of its link caused by BBR on the short paths to its sentries? Only those hosts have the delay spikes that would show it.

**Then, with the resulting rules.** Do they hold on 401 hosts, in three alternating runs against 0.4.0 and the bare relay, with busy hosts among the producers?
And on 49 hosts at an MTU of 1,500, where a packet costs as much but carries a fortieth of the bytes?

**Method.** Virtual machines with 2 cores and 1 Gbit/s, an MTU of 60,000, and tunnels that use the same cores. Their processors differ by up to a factor of two.
`scenarios/targets/hosts-401.toml`: 60 MiB every 2 s, and a new producer every second block. Each row is one run, in this order. Times are ms, and CPU and steal times are per block at the mean host.

## The diagnosis, at `8badaca`

| Run | Median | Worst | 2/3 of nodes | Late blocks | Late reads | Relay CPU | Host CPU | Steal |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| New | 1,656 | 2,962 | 897 | 6 of 8 | 9 | 252 | 951 | 444 |
| Bare relay | 1,544 | 1,957 | 1,008 | 5 of 8 | | 192 | 823 | 297 |
| 0.4.0 | 1,771 | 2,126 | 886 | 5 of 8 | | 257 | 1,028 | 436 |
| New, a fifth fails and returns | 1,687 | 2,309 | 946 | 6 of 10 | 17 | 285 | 1,071 | 494 |
| New, with `perf` on nine hosts | 1,366 | 1,525 | 867 | 1 of 8 | 1 | 239 | 925 | 338 |
| New, busy producers | 1,812 | 2,064 | 1,019 | 6 of 8 | about 410 | 248 | 999 | 398 |
| New, 74 s after the start | 1,786 | 3,171 | 919 | 6 of 8 | 12 | 249 | 933 | 524 |

- **The bounded scatter alone did not make the last node faster.** Nine tenths of the nodes had a block after about 950 ms, and each late read without a busy producer was at a host that lost
  most of its time to steal time. The cause on the relay's side was [its estimate of near peers](host-queues.md).
- **A busy producer is late before it signs.** Its upload and hashing took 112 to 178 ms instead of 30, and once 612, in which the whole relay did not run for 395. That one block was late at
  nearly every host. A first publish was no slower than a second, so the guess that it pays for fresh pages was wrong.
- **One run cannot answer question 2.** The older network's two thirds were 20 to 50 ms slower, but it also had the most steal time.

## What a late host does

`perf` sampled both cores every 2 ms. A sample that is missing is time that the hypervisor took. Milliseconds of both cores, from the first to the last chunk:

| Host and block | Elapsed | Missing | Idle | Tunnel and its kernel threads | Event loop | API thread and validator |
|---|--:|--:|--:|--:|--:|--:|
| 394, block 7 | 1,300 | 1,244 | 774 | 346 | 160 | 62 |
| 330, block 6 | 1,088 | 950 | 468 | 414 | 216 | 118 |
| 148, block 0 | 946 | 772 | 206 | 496 | 240 | 158 |

So such a host is idle in a fifth to over half of the time that it gets. One core is taken away with the relay or the tunnel on it, while the other has nothing to do.
The relay is about a third of the host's work. Of the event loop's 213 ms at the nine hosts, hashing and AES were 39, copies 18, and interrupts, wake-ups and timers about 55.

**Keeping the cores awake did not help enough.** A halted virtual core waits for the hypervisor at each wake-up. On 97 hosts, a host with much steal time in its previous block tossed a coin,
and then ran a busy loop at idle priority on both cores for 1.3 s. Reads of two runs of 20 blocks:

| Steal time before | Busy loop | Reads | Mean | 90% | 99% | Steal time in that block |
|---|---|--:|--:|--:|--:|--:|
| 19 to 35% | no | 293 | 840 | 910 | 1,005 | 615 |
| | yes | 338 | 863 | 925 | 1,065 | 369 |
| Over 35% | no | 168 | 906 | 1,027 | 1,634 | 984 |
| | yes | 182 | 890 | 990 | 1,357 | 512 |

Steal time halves, but the mean gains 16 ms at the busiest hosts and loses 23 at the others. The 99th percentiles are two reads each. That does not pay for two cores, so it was not built.

## The confirmation, at `dd23703`

Another set of 401 hosts. The build has [the new request rules](host-queues.md) and fat LTO. The last nine runs alternate with the same producers, two of which had the most steal time in the first two runs.
The bare relay always publishes from host 0, which was not among the busiest. Every witness arrived and verified.

| Run | Median | Worst | 2/3 of nodes | Late blocks | Late reads | Relay CPU | Host CPU | Steal | Download |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| New | 1,353 | 1,485 | 897 | 0 of 8 | 0 | 248 | 981 | 334 | 1.02 |
| New, faults | 1,463 | 1,946 | 964 | 4 of 10 | 5 | 289 | 1,138 | 398 | 1.08 |
| 0.4.0, faults | 1,734 | 3,249 | 1,206 | 6 of 10 | | 376 | 1,299 | 573 | 1.08 |
| New, busy producers | 1,230 | 1,352 | 937 | 0 of 8 | 0 | 242 | 1,019 | 397 | 1.02 |
| 0.4.0 | 1,732 | 2,966 | 1,039 | 6 of 8 | | 285 | 1,162 | 454 | 1.01 |
| Bare relay | 1,517 | 1,755 | 1,106 | 4 of 8 | | 206 | 888 | 386 | 1.00 |
| New, seed 2 | 1,255 | 1,589 | 906 | 1 of 8 | 1 | 242 | 986 | 379 | 1.02 |
| 0.4.0 | 1,687 | 1,791 | 949 | 6 of 8 | | 281 | 1,128 | 492 | 1.01 |
| Bare relay | 1,639 | 1,799 | 1,214 | 6 of 8 | | 212 | 921 | 484 | 1.00 |
| New, seed 3 | 1,273 | 1,362 | 898 | 0 of 8 | 0 | 243 | 1,000 | 413 | 1.02 |
| 0.4.0 | 1,472 | 1,968 | 972 | 2 of 8 | | 280 | 1,139 | 477 | 1.01 |
| Bare relay | 1,664 | 1,702 | 1,168 | 6 of 8 | | 207 | 918 | 394 | 1.00 |

The last node is now faster than the bare relay's in all three pairs. It misses the target of 1,200 by 30 to 73, and the CPU time is 1.16 times the bare relay's, against a target of 1.0.
Each of the six late reads was at a host that lost half to three quarters of its time, and sent at most a quarter of a copy.
Later commits changed the rule for a producer without spare neighbors, and the rules of meshes and sentries. They have not run on hosts in their final form.

### Where the time went

The run with seed 2, which is the worst of the three.

| Backend | Nodes | Blocks | Floor, ms | Last node: median, ms | Worst, ms | Late reads | Without a timeline |
|---|--:|--:|--:|--:|--:|--:|--:|
| hosts | 401 | 8 | 617 | 1255 (2.04 floors) | 1589 (2.58 floors) | 1 of 3200 | 0 |

| Phase, ms after the publish call | 50% | 90% | Last | Last, worst block |
|---|--:|--:|--:|--:|
| producer: received, hashed and signed | 62 | 62 | 62 | 103 |
| producer: commitment on disk | 69 | 69 | 69 | 105 |
| producer: first copy sent | 598 | 598 | 598 | 624 |
| announcement | 134 | 181 | 200 | 260 |
| commitment on disk | 136 | 183 | 234 | 267 |
| first chunk | 149 | 200 | 265 | 330 |
| last chunk | 882 | 934 | 1197 | 1569 |
| read by the validator | 888 | 946 | 1255 | 1589 |

| Mean ms for a block | First 90% of receivers | Last 10% | Producer |
|---|--:|--:|--:|
| **From the publish call to the read** | 883 | 996 |  |
| Waiting for the announcement | 118 (13%) | 147 (15%) |  |
| Receiving, at the estimated rate | 479 (54%) | 394 (40%) |  |
| Waiting for offers: no peer had the chunks | 152 (17%) | 123 (12%) |  |
| Waiting for peers to send offered chunks | 60 (7%) | 58 (6%) |  |
| Event loop late: busy, or without a core | 68 (8%) | 258 (26%) |  |
| The validator's read, after all of that | 6 (1%) | 15 (2%) |  |
| **Upload, during the download or the first copy** | 759 | 833 | 532 |
| Sending, at the paced rate | 556 (73%) | 257 (31%) | 487 (91%) |
| Waiting for TCP: full sockets | 0 (0%) | 1 (0%) | 0 (0%) |
| Waiting for peers: nothing requested or accepted | 129 (17%) | 307 (37%) | 1 (0%) |
| Event loop late: busy, or without a core | 68 (9%) | 258 (31%) | 41 (8%) |
| On disk: the commitment | 6 (1%) | 10 (1%) | 3 (1%) |
| **The kernel's figures, against that time** | 759 | 833 | 532 |
| Computing: all threads | 208 (27%) | 222 (27%) | 169 (32%) |
| Computing: the event loop | 179 (24%) | 182 (22%) | 128 (24%) |
| Event loop in the run queue | 156 (21%) | 269 (32%) | 105 (20%) |
| Steal time, per core | 105 (14%) | 351 (42%) | 146 (27%) |
| **Frames received** | 2030 | 1863 | 613 |
| **Copies sent** | 1.06 | 0.50 | 1.00 |
| **Lowest uplink estimate, Mbit/s** | 250 | 250 | 1000 |
| **Lowest downlink estimate, Mbit/s** | 1000 | 1000 |  |

| Last or late | Read | Block's 90% | Largest excess | Run queue, steal, throttled | Copies sent | Stalled peers | Downlink estimate |
|---|--:|--:|--:|--:|--:|--:|--:|
| node 177 (london), block 3 | 1589 | 955 | core +800 | 441, 1130, - | 0.00 | 0 | 1091 |
| node 353 (tokyo), block 5 | 1296 | 942 | core +681 | 567, 905, - | 0.00 | 0 | 1044 |
| node 309 (singapore), block 1 | 1278 | 946 | core +467 | 398, 700, - | 0.00 | 0 | 1000 |
| node 353 (tokyo), block 7 | 1255 | 918 | core +527 | 413, 700, - | 0.00 | 0 | 1044 |
| node 353 (tokyo), block 0 | 1243 | 951 | core +448 | 480, 575, - | 0.04 | 0 | 1000 |
| node 353 (tokyo), block 6 | 1194 | 915 | core +516 | 601, 610, - | 0.00 | 0 | 1044 |
| node 379 (tokyo), block 4 | 1155 | 932 | core +429 | 247, 710, - | 0.00 | 0 | 1012 |
| node 395 (tokyo), block 2 | 1135 | 977 | core +289 | 402, 480, - | 0.12 | 0 | 1321 |

The largest excess of all 8 last or late reads: core 8.

**What stands in the way.** The links need 617, and nine tenths of the nodes finish at 946. The 300 after that are one or two hosts whose event loop waits for a core for 400 to 600.
Those hosts already upload nothing, and the relay is a third of their work. Deeper windows and cores that never halt gained nothing that could be measured.

## BBR on short paths

A sentry and its private peers, and the peers of a mesh, use BBR from a round trip of 1 ms on, because CUBIC is slow after a loss. BBR sizes its window from the lowest round trip,
so delay spikes on a path of 2 ms might limit it. On 97 hosts, a variant used CUBIC below 8 ms, as a roster does. Alternating runs of 10 blocks:

| Case | BBR: median, worst | CUBIC: median, worst | Late blocks |
|---|---|---|---|
| Sentries | 1,035, 1,982; 1,089, 1,697; 1,027, 1,210 | 1,054, 1,329; 1,028, 1,115; 1,031, 1,299 | 3 against 0, of 30 |
| Mesh | 1,341, 2,417; 1,292, 1,442 | 1,239, 1,385; 1,242, 1,474 | 2 against 0, of 20 |

That points to BBR, but the collapse of a whole run did not occur on this set of hosts, and no socket was sampled. The default is unchanged: these hosts lose no packets, and have an MTU of 60,000.
The next design to try starts short paths with CUBIC, and moves a connection to BBR once it retransmits. [It was tried](cubic-until-loss.md).

## An MTU of 1,500

49 hosts, 15 MiB, alternating runs of 10 blocks at `dd23703`. The tunnels then carry a few hundred Mbit/s and use about a core for it, while the relays are configured for 1,000.

| Run | Median | Worst | 2/3 of nodes | Late blocks | Relay CPU | Host CPU | Download | Busiest upload |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| New | 742 | 1,000 | 380 | 0 | 125 | 604 | 1.20 | 2.90 |
| Bare relay | 1,354 | 2,629 | 1,041 | 4 | 115 | 724 | 1.00 | |
| New, seed 2 | 713 | 982 | 396 | 0 | 124 | 598 | 1.18 | 2.64 |
| Bare relay | 1,267 | 3,493 | 1,014 | 3 | 120 | 770 | 1.00 | |
| New, seed 3 | 684 | 1,065 | 415 | 0 | 129 | 614 | 1.21 | 2.94 |
| Bare relay | 1,465 | 3,800 | 1,151 | 4 | 122 | 769 | 1.00 | |

No block is late, but a node downloads 1.2 copies, against a target of 1.05, and padding adds 0.22. The cause of the duplicates was not traced.
