# Sizes, starts and 1,000 processes

Figures are from otherwise idle virtual machines with 32 AMD EPYC cores. Their speed differs: the same
seven-node line took 109 ms on one and 187 ms on another, so only figures within one table compare.

## Publish, read and start

**Problem.** Only 60 MiB through the Rust client had been timed. `witness-api-benchmark` added the other sizes and
interfaces, beside a bare write and a bare socket. Nothing grew faster than the size.

| Gap | Cause | Outcome |
|---|---|---|
| `witness-relay publish` took twice as long as the client | `tokio::fs` reads on another thread into its own buffer, and copies from there | Blocking reads of 256 KiB: 108 ms became 87 ms for 60 MiB, against 57 ms for the client. Mapping the file would save the last copy; not tried, because a truncated file can then raise SIGBUS |
| A publish takes twice the bare write | The write starts after the upload | Kept. The announcement does not wait for the body's write |
| A start with 4,096 blocks takes 130 ms more | By the code, one signature check for each stored commitment | Kept: it protects against a damaged store, and is bounded at about 1 s |
| Simulated, 600 MiB takes 1.28 times its floor, the same ratio as 60 MiB, although the fixed delays weigh less | Not isolated. With 100 nodes there were 7 demotions for each node, without any fault | Open: a long transfer sustains about 82% of the link's payload rate |

## 1,000 processes

**Problem.** 5 MiB took 2.5 to 4.1 s. The guesses were page faults, thread counts, the launcher and `tcp_mem`.

The first run on a new machine seemed to confirm page faults: 20 s and 9 s, with `clear_page_erms` on top. That was
the hypervisor supplying memory for the first time. After touching the memory once, clearing pages was 0.9 of 87
core-seconds. The runner with its 1,000 validators took 3.9, the API threads 6.3, the stores 2.6, and the drivers 73.
A relay's other threads sleep, and TCP buffers stayed below 1.1 GiB.

Three blocks for each row, one run each:

| Variant | Blocks, ms | Download | CPU per block and node, ms | Cores between blocks |
|---|---|---|---|---|
| **First machine, 8 s apart** | 3,022, 3,019, 3,270 | 1.32 | 135 | 12 to 13 |
| A silent connection is replaced after 5 s, not 0.5 s | 3,135, 2,788, 2,619 | 1.33 | 127 | 12 to 13 |
| That, with heartbeats and ticks 3 to 5 times as far apart, and repair after 1.5 to 2 s | 1,906, 1,944, 1,907 | 1.03 | 107 | 13 |
| 320 nodes, unchanged | 586, 597, 587 | 1.14 | 107 | 4 |
| **Second machine, 6 s apart** | 3,301, 3,880, 3,906 | 1.34 | 130 | 13 to 14 |
| The driver visits only connections with work (adopted; the later rows include it) | 3,492, 2,728, 3,073 | 1.33 | 113 | 11 to 12 |
| `SCHED_BATCH` for the relays | 3,006, 2,600, 3,201 | 1.32 | 106 | 9 to 10 |
| `SCHED_IDLE` | 2,916, 2,898, 2,969 | 1.39 | 98 | 9 to 10 |
| Paced at 200 Mbit/s | 5,009, 3,469, 6,626 | 1.12 | 165 | 11 |
| `SCHED_BATCH`, paced at 1 Gbit/s | 2,670, 2,605, 4,557 | 1.19 | 119 | 9 to 10 |

The bytes cost 13 core-seconds, so the machine's floor is 0.4 s. The rest grows with the duration: during a block each
relay owes about 1,000 heartbeats a second, and 1,000 relays then fill 32 cores with those alone. Hence 320 nodes are
five times as fast for a third of the work, and slower pacing makes it worse.

Slow timers gain the most, but the short ones are what meets the deadline when nodes fail, and a real relay has 60
times the CPU. Even they miss 1.5 s here. The scheduling policies left the latency within its noise, and would make
the test network less like production. The driver's scans were 15% of the idle CPU time, and real hosts pay them too.
