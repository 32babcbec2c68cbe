# Where the time goes

The main job is a witness of 60 MiB every 2 s, from the start of the publish call to the last validator's last byte. It is meant for 800 nodes.
**No table here has that many real hosts.** Times are ms. [The manual](../docs/testnet.md#where-the-time-went) explains the rows.

## One machine, 32 relays

Version 0.5.0 before any work on speed, on 32 virtual Xeon cores. Each relay has a network namespace with 1 Gbit/s each way and no delay. Its data
is in memory, so no disk is measured. The floor is the witness at the link's rate: 503. With 6% of framing it is 533.

```sh
cat >run.toml <<'END'
seed = 1
groups = [{ region = "local", node_count = 32, uplink_mbit = 1000, downlink_mbit = 1000 }]
chain = { block_count = 8, rotation_block_count = 2, witness_kib = [61440], header_delay_ms = { min = 0, max = 300 } }
END
witness-testnet run run.toml --backend netns --data-directory /dev/shm --relay-config storage.disk_cache_mib=128
witness-testnet breakdown testnet-output
```

Builds and simulations shared the machine. **The tables show the best of four runs,** the only one in which the relays mostly had a core:

| Relays | Load average before | Cores busy before, without niced work | Last node: median, worst | Event loop in the run queue |
|--:|--:|--:|--:|--:|
| **32** | **29** | **35%** | **750, 762** | **9%** |
| 32 | 47 | 85% | 862, 1,138 | 61% |
| 32 | 32 | 94% | 996, 1,083 | 74% |
| 32 | 60 | 100% | 1,505, 1,806 | 84% |
| 48, at a lower priority | 23 | 40% | 1,146, 1,523 | 73% |

A second run with 48 relays, on a fully busy machine, took 1,428 and 1,789.

| Backend | Nodes | Blocks | Floor, ms | Last node: median, ms | Worst, ms | Late reads | Without a timeline |
|---|--:|--:|--:|--:|--:|--:|--:|
| netns | 32 | 8 | 503 | 750 (1.49 floors) | 762 (1.51 floors) | 0 of 248 | 0 |

| Phase, ms after the publish call | 50% | 90% | Last | Last, worst block |
|---|--:|--:|--:|--:|
| producer: received, hashed and signed | 92 | 92 | 92 | 97 |
| producer: commitment on disk | 92 | 92 | 92 | 98 |
| producer: first copy sent | 635 | 635 | 635 | 645 |
| announcement | 93 | 94 | 94 | 103 |
| commitment on disk | 93 | 94 | 95 | 104 |
| first chunk | 101 | 105 | 106 | 116 |
| last chunk | 698 | 712 | 749 | 761 |
| read by the validator | 700 | 712 | 750 | 762 |

| Mean ms for a block | First 90% of receivers | Last 10% | Producer |
|---|--:|--:|--:|
| **From the publish call to the read** | 680 | 712 |  |
| Waiting for the announcement | 76 (11%) | 77 (11%) |  |
| Receiving, at the estimated rate | 504 (74%) | 522 (73%) |  |
| Waiting for offers: no peer had the chunks | 71 (10%) | 79 (11%) |  |
| Waiting for peers to send offered chunks | 13 (2%) | 18 (3%) |  |
| Event loop late: busy, or without a core | 15 (2%) | 16 (2%) |  |
| The validator's read, after all of that | 2 (0%) | 1 (0%) |  |
| **Upload, during the download or the first copy** | 602 | 634 | 544 |
| Sending, at the paced rate | 531 (88%) | 471 (74%) | 530 (97%) |
| Waiting for peers: nothing requested or accepted | 52 (9%) | 143 (22%) | 1 (0%) |
| Event loop late: busy, or without a core | 15 (2%) | 16 (3%) | 13 (2%) |
| On disk: the commitment | 5 (1%) | 5 (1%) | 0 (0%) |
| **The kernel's figures, against that time** | 602 | 634 | 544 |
| Computing: all threads | 197 (33%) | 190 (30%) | 178 (33%) |
| Computing: the event loop | 167 (28%) | 159 (25%) | 92 (17%) |
| Event loop in the run queue | 56 (9%) | 53 (8%) | 43 (8%) |
| Steal time, per core | 38 (6%) | 38 (6%) | 35 (6%) |
| **Frames received** | 1854 | 1702 | 738 |
| **Copies sent** | 0.97 | 0.86 | 1.00 |
| **Lowest uplink estimate, Mbit/s** | 1000 | 1000 | 1000 |
| **Lowest downlink estimate, Mbit/s** | 1000 | 1000 |  |

| Last or late | Read | Block's 90% | Largest excess | Run queue, steal, throttled | Copies sent | Stalled peers | Downlink estimate |
|---|--:|--:|--:|--:|--:|--:|--:|
| node 29 (local), block 5 | 762 | 722 | pacer +35 | 23, 43, - | 0.51 | 0 | 1000 |
| node 29 (local), block 1 | 757 | 712 | offers +24 | 85, 28, - | 1.04 | 0 | 1000 |
| node 29 (local), block 0 | 754 | 713 | offers +34 | 92, 23, - | 1.02 | 0 | 1000 |
| node 29 (local), block 3 | 750 | 729 | pacer +24 | 46, 65, - | 0.95 | 0 | 1000 |
| node 29 (local), block 7 | 748 | 708 | pacer +36 | 23, 29, - | 0.54 | 0 | 1000 |
| node 29 (local), block 2 | 735 | 712 | pacer +22 | 68, 43, - | 0.98 | 0 | 1000 |
| node 29 (local), block 4 | 683 | 646 | pacer +29 | 49, 41, - | 0.56 | 0 | 1000 |
| node 29 (local), block 6 | 670 | 631 | pacer +34 | 26, 35, - | 0.52 | 0 | 1000 |

The largest excess of all 8 last or late reads: offers 2, pacer 6.

With enough cores the links are the limit. Of the 247 above the floor, 92 pass before the producer's first byte, 40 are framing and the producer's
late event loop, and 114 lie between the end of its first copy and the last chunk of the last node. The tail from 90% to the last is 38.
One node was last in every block, with no more work and no fewer cores than the others. The timelines do not say why.

## Several hosts: 401, version 0.4.0

This is run 1 of [hosts-401](hosts-401.md): 2 cores and 1 Gbit/s each, six regions, eight blocks, no faults. That version had no such timelines. Only each
read, and each host's CPU and steal time over the whole run, were recorded. So there is one phase, and the time of sending, of the disk and of each wait is unknown.

| Floor | Last node: median | Worst | Late reads |
|--:|--:|--:|--:|
| 617 | 1,835 (2.97 floors) | 2,954 (4.79 floors) | 7 of 3,200 |

| Phase | 50% | 90% | Last | Last, worst block |
|---|--:|--:|--:|--:|
| read by the validator | 822 | 866 | 1,835 | 2,954 |

| Means for a block | First 90% | Last 10% | Late reads |
|---|--:|--:|--:|
| Read | 814 | 949 | 2,037 |
| The whole host's CPU time, of the 4,000 that two cores have in 2 s | 1,008 (25%) | 957 (24%) | 654 (16%) |
| Steal time, of the same | 225 (6%) | 803 (20%) | 2,262 (57%) |

90% of the nodes are within 1.4 floors. **The loss is the tail of 969, and its cause is slower machines:** the late reads were on three hosts that lost 45 to 60%
of their cores to steal time, and one of them was last in six of the eight blocks. The floor is that of the reference network. The four producers' own reads,
which the test delays by 1.2 s, are left out; the data does not mark them, so they were recognized by that delay.

## Several hosts: 97, with the bounded scatter

[That series](hosts-97.md#where-the-time-went) has the table. The last tenth of the nodes lost half of their CPU time to other virtual machines.

## Simulated, 800 nodes

Version 0.5.0 before any work on speed: six regions, 2 cores and 1 Gbit/s each, eight blocks from four producers, no faults, one seed. The floor is the witness at the link's rate
plus the longest path from the producer. The hosts have tunnels and the [steal time](steal-time.md) of the 401 real ones.

```sh
witness-testnet run scenarios/targets/busy-hosts-800.toml --backend sim
witness-testnet breakdown testnet-output
```

| Backend | Nodes | Blocks | Floor, ms | Last node: median, ms | Worst, ms | Late reads | Without a timeline |
|---|--:|--:|--:|--:|--:|--:|--:|
| sim | 800 | 8 | 617 | 2090 (3.39 floors) | 2316 (3.75 floors) | 15 of 6392 | 0 |

| Phase, ms after the publish call | 50% | 90% | Last | Last, worst block |
|---|--:|--:|--:|--:|
| producer: received, hashed and signed | 32 | 32 | 32 | 76 |
| producer: commitment on disk | 35 | 35 | 35 | 78 |
| producer: first copy sent | 601 | 601 | 601 | 661 |
| announcement | 116 | 151 | 197 | 412 |
| commitment on disk | 119 | 153 | 199 | 415 |
| first chunk | 176 | 216 | 319 | 420 |
| last chunk | 842 | 880 | 2088 | 2264 |
| read by the validator | 845 | 891 | 2090 | 2316 |

| Mean ms for a block | First 90% of receivers | Last 10% | Producer |
|---|--:|--:|--:|
| **From the publish call to the read** | 854 | 985 |  |
| Waiting for the announcement | 102 (12%) | 99 (10%) |  |
| Receiving, at the estimated rate | 523 (61%) | 504 (51%) |  |
| Waiting for offers: no peer had the chunks | 189 (22%) | 191 (19%) |  |
| Waiting for peers to send offered chunks | 29 (3%) | 55 (6%) |  |
| Event loop late: busy, or without a core | 7 (1%) | 129 (13%) |  |
| The validator's read, after all of that | 4 (0%) | 7 (1%) |  |
| **Upload, during the download or the first copy** | 748 | 879 | 561 |
| Sending, at the paced rate | 565 (76%) | 367 (42%) | 528 (94%) |
| Waiting for TCP: full sockets | 3 (0%) | 7 (1%) | 0 (0%) |
| Waiting for peers: nothing requested or accepted | 168 (22%) | 370 (42%) | 1 (0%) |
| Event loop late: busy, or without a core | 7 (1%) | 129 (15%) | 28 (5%) |
| On disk: the commitment | 5 (1%) | 5 (1%) | 4 (1%) |
| **The kernel's figures, against that time** | 748 | 879 | 561 |
| Computing: all threads | 233 (31%) | 191 (22%) | 286 (51%) |
| Computing: the event loop | 207 (28%) | 165 (19%) | 253 (45%) |
| Steal time, per core | 50 (7%) | 275 (31%) | 15 (3%) |
| **Frames received** | 2917 | 2746 | 4408 |
| **Copies sent** | 1.03 | 0.67 | 1.00 |
| **Lowest uplink estimate, Mbit/s** | 247 | 31 | 882 |
| **Lowest downlink estimate, Mbit/s** | 1000 | 25 |  |

| Last or late | Read | Block's 90% | Largest excess | Run queue, steal, throttled | Copies sent | Stalled peers | Downlink estimate |
|---|--:|--:|--:|--:|--:|--:|--:|
| node 436 (virginia), block 5 | 2316 | 862 | core +1146 | -, 1746, - | 0.23 | 0 | 114 |
| node 32 (frankfurt), block 3 | 2192 | 917 | core +1082 | -, 1556, - | 0.13 | 0 | 201 |
| node 407 (virginia), block 3 | 2185 | 917 | core +1037 | -, 1512, - | 0.22 | 0 | 25 |
| node 665 (singapore), block 1 | 2113 | 928 | core +934 | -, 1450, - | 0.07 | 0 | 110 |
| node 665 (singapore), block 7 | 2090 | 891 | core +881 | -, 1435, - | 0.31 | 0 | 26 |
| node 436 (virginia), block 1 | 1838 | 928 | core +800 | -, 1207, - | 0.10 | 0 | 160 |

90% of the nodes are within 1.44 floors, and spend 61% of that time receiving at their link's rate. They wait 102 for the announcement, and 189 for chunks that no peer has yet,
because the producer's one copy takes 561 and then has to cross the oceans. **The loss is the tail of 1,199, and its cause is slower machines:** in all 17 last or late reads
the largest excess is the wait for a core. The six latest lost 66 to 75% of their time to the hypervisor. They still uploaded 0.07 to 0.31 copies, and lowered their downlink estimates to between 25 and 201 Mbit/s.

**Without steal time and tunnels** (`hosts = [{ cpu_speed = 1 }]`), no read is late, and the last node takes 870 in the median block (1.41 floors) and 903 in the worst:

| Phase, ms after the publish call | 50% | 90% | Last | Last, worst block |
|---|--:|--:|--:|--:|
| producer: received, hashed and signed | 31 | 31 | 31 | 44 |
| producer: commitment on disk | 34 | 34 | 34 | 46 |
| producer: first copy sent | 588 | 588 | 588 | 601 |
| announcement | 115 | 148 | 150 | 162 |
| commitment on disk | 117 | 150 | 152 | 164 |
| first chunk | 154 | 184 | 192 | 213 |
| last chunk | 786 | 809 | 864 | 897 |
| read by the validator | 787 | 812 | 870 | 903 |

The first 90% receive for 66% of their time, and wait for the announcement for 12%, for offers for 19% and for replies for 3%. The relay computes during 35% of the download, and the producer during 56% of its copy.
The last nodes were last because they waited for others: for offers in six blocks, and for replies in two.

## How the waits are measured

**The problem.** A slowed producer's blocks took 5 to 12 s. Its timeline said 1 ms, and its receivers' said "the download".

**The method.** Every 4 ms the core reads the state of each unfinished transfer, and divides the interval: first to an overdue timer, then to the bytes
that the link carried at its estimated rate, and the rest by that state. The parts add up to the transfer's duration.

| Option | Verdict |
|---|---|
| Record a reason wherever the scatter or the scheduler declines to act | Not built. It is exact, but ties the measurement to code that is to be replaced |
| Call an interval "waiting for replies" if any request is open | Not built. Behind a slow producer some request is nearly always open, so every receiver would blame its peers |
| Split the wait by the share of the missing chunks that peers offer | Chosen. It needs no threshold. It also gives `offers` some time in a healthy block, while the producer sends |
| Sample the kernel when a block starts and ends | Not built. On a starved host the first sample would be late itself |
| Sample the kernel every 100 ms | Chosen |

**What it says,** on real processes:

| Case | At that node | At the receivers |
|---|---|---|
| A producer behind 100 Mbit/s that claims 1,000; 40 MiB | First copy 4,151: pacer 91%, full sockets 8%, lowest estimate 29 Mbit/s | `offers` 88% |
| A receiver with 3% of a core; 32 MiB | Download 1,544: `core` 1,043, throttled 1,699, and its downlink estimate fell to 137 Mbit/s | |

In the second case the *producer's* timeline said `pacer`, at an estimate that fell to 58 Mbit/s: it took its only peer's wait for a core for a queue in its own link.

**A wrong guess.** The table of late reads first named the wait that most exceeded the majority's. Behind a slow producer that was noise, such as "read +6", because
all nodes were equally late. It now names the longest wait in that case.

**The cost.** Four alternating runs each of 8 relays on a fully busy machine used 171 to 189 ms of CPU per block without the measurement (mean 179), and 175 to 183 with it (mean 180).
The thread that samples the kernel takes 1.6 ms a second on 32 cores, also when idle. A timeline adds about 90 compressed bytes to a history.
Thirteen simulated scenarios had identical histories before and after, apart from the new records.
