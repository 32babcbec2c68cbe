# CPU and memory of the daemon

Up to "On 65 hosts", all figures are from one machine: a virtual machine with 32 cores (AMD EPYC, AVX-512), Linux 7.3. Other jobs
kept its load average between 40 and 160, so compare rows and not absolute values.

## Problem

A relay has 2 cores and shares them with the kernel's network work. Per 60 MiB block, BLAKE3 needs 13 ms and
AES-GCM 6 ms each way. The first complete version used 222 ms.

## Method

`witness-testnet run` with 8 nodes on loopback, 60 MiB every 2 s. CPU is each thread's time from
`/proc/PID/task/*/schedstat` over four blocks after the caches are full, averaged over the nodes, one of which
is the producer. One binary had a switch for each variant, and the variants ran in turn, three times.

## Each change by itself

| Variant | Driver | API | All threads (ms per block) | Peak RSS (MiB) |
|---|---|---|---|---|
| **All changes** | 76, 97, 102 | 28, 32, 32 | 118, 148, 152 | 330 |
| Sockets start with the system's default, BBR | 113, 114, 130 | 47, 42, 45 | 177, 173, 192 | 330 |
| Bodies written through the page cache | 78, 97, 98 | 27, 32, 35 | 274, 307, 262 | 330 |
| The same, and chunk buffers from `malloc` | 97, 104, 89 | 38, 36, 35 | 317, 319, 288 | 383 |
| Not kept: a 0.5 ms sleep between the driver's rounds | 102, 106, 100 | 35, 35, 32 | 155, 158, 149 | 330 |
| Not kept: 1 MiB API buffers instead of 256 KiB | 112, 108, 112 | 33, 33, 30 | 163, 160, 163 | 334 |

The totals include 5 to 11 ms of a bug, since fixed: the pool's thread was woken for every chunk. Afterwards 8
nodes used 131 ms, and 32 nodes 130, 135 and 132 ms.

Wrong guesses:

- **The pool would save CPU in the steady state.** It saves little, because glibc reuses the freed chunks too.
  Its value is alignment for direct I/O, 53 MiB of RSS, and control over the first touch.
- **Wake-ups would dominate.** Rounds batch by themselves, and sleeping between them gained nothing.

What is left, by the share of `perf` samples: the driver's user time 37% (BLAKE3, AES, and rustls, whose copies
and allocation per record are about a quarter of it), writing the witness to the validator 18%, writing to peers
16%, reading from peers 11%. On loopback the writes include the receiver's TCP work. A record layer of our own
would remove rustls's copies, an estimated 10 ms; that is not worth owning the code. `sendfile` or `vmsplice`
toward the validator is ruled out: the kernel would still refer to a buffer after the pool reuses it.

## The first touch of memory

One node and a client on 2 cores, 60 MiB. Milliseconds from the start of the publish call to the announcement:

| Pool | Blocks 1 to 5 | Median of blocks 7 to 14 |
|---|---|---|
| Grows on demand | 218, 277, 246, 255, 259 | 44 |
| **Keeps 64 MiB touched ahead** | 59, 77, 48, 66, 57 | 67 (at a far higher load) |

The hypervisor takes free pages back, so each new huge page costs about 7 ms. Every node paid that in each of its
first five blocks. Touching the whole cache at the start would cost a second of CPU and 320 MiB in every process,
also where witnesses are small. Instead a thread restores a reserve for one witness whenever no chunk has arrived for
150 ms. An idle relay has 75 MiB of RSS with the defaults, and 11 MiB without the reserve.

## The publish call

The same measurement by the congestion control of the client's socket; medians of three alternating runs:

| Client socket | ms to the announcement |
|---|---|
| BBR, the system's default | 60, 62, 47 |
| Switched to Reno after connecting | 73, 45, 49 |
| **Reno from the start** | 48, 27, 48 |

The client library does the last. The best single calls took 21 to 25 ms; the rest is competition for the two
cores. Two of these runs also had calls of 5 and 26 s, while 1,000 relays on the same machine had exhausted
`net.ipv4.tcp_mem`.
The commitment is on disk 1 to 4 ms after the announcement, and the call returns about 40 ms later, after the
body's fsync.

## Memory under load

One producer with the defaults and a full cache, then 600 API clients that never read, then eight concurrent
uploads of 60 and 128 MiB for future heights.

| | Peak RSS (MiB) | A new read |
|---|---|---|
| Full cache | 328 | |
| Stalled clients, first version | 343 | 503: they held every response slot |
| Stalled clients, a new response ends the most stalled one | 345 | 200 |
| Uploads, first version | 875 | |
| Uploads, a published body without room leaves memory once it is stored | 452 | |

## On 65 hosts

Virtual machines with 2 AMD EPYC cores, `scenarios/hosts/three-regions.toml` with 10 to 20 blocks. Their traffic
ran through a tunnel process on the same cores, and speeds differ between hosts and between sets of hosts.

Earlier runs on hosts had clocks up to 90 ms apart. The checker subtracts only an offset beyond half the round
trip, so distant hosts kept theirs, while the fixed trees that served as the reference subtracted all of it. The
clocks are now set before a run, and stay within 10 ms.

| ms per block, median host | CPU | Waiting for a core |
|---|---|---|
| Driver | 192 | 284 |
| API | 25 | 58 |
| Body writer | 5 | 2 |
| The tunnel | 466 | 109 |

A relay uses 221 ms per block once its cache is full, and the fixed trees 156, both counted from the first publish:
1.42 times. Touching the cache adds about 710 ms once, in the first four blocks, so ten blocks average 302 (1.96
times). An idle relay uses 48 ms in 2 s, for heartbeats to up to 47 peers.

Each row is one run, beside an unchanged run on the same hosts:

| Change | CPU per block | Last held, median | Outcome |
|---|---|---|---|
| No reserve beyond the cache on a node without producer keys | fourth block 450 to 290 (other hosts) | | Kept: a download evicts first, so it was never used |
| Rounds with chunks at least 1 ms apart | 222 to 212 | 819 and 831 to 828 | Not kept |
| The same, 2 ms | 222 to 204 | 819 and 831 to 823 | Not kept: it delays every hop, and 1,000 nodes have eight |
| A scheduler slice of 0.3 ms for the driver | unchanged | 819 and 831 to 831 | Not kept |
| Nice -10 for the driver | unchanged | 819 and 831 to 806 | Not kept: it needs a privilege, and only outranks the tunnel |
| Idle heartbeats on long paths every 400 ms, not 140 | 225 to 210; idle 49 to 28 | 830 to 818 | Not adopted here: measured only with BBR and `tcp_slow_start_after_idle=0` |
| Pacer burst of 15 ms, not 4 | 225 to 217 | 830 to 804 | See below |

Touching the whole cache at the start would take its cost out of the measured period without saving anything,
so that was not done.

The first guess for the 100 ms between simulator and hosts was that the producer's pacer backs off. It stayed at
1,000 Mbit/s in every sample, and the producer's interface sent at 945. The forwarders sent at about 800: their
chunks arrive in bursts, and a driver that waits for a core loses what exceeds the pacer's burst. A longer burst
helped on those hosts (busiest upload 1.22 to 1.10) and little on the next set (807 to 805, upload 1.14 to 1.09).
In the simulated reference network 8 ms cost 18 ms and 16 ms cost 48, so it stays at 4.

## Calibrating the simulator

From `perf` on one of those hosts over five blocks, scaled to the median driver. Symbols that touch every byte
count as per-byte costs, with `memmove` split two to one between receiving and sending. The rest is divided by the
5,100 messages that the node sent and received per block.

| Cost | Estimate before | Measured |
|---|---|---|
| A message | 8 µs | 25 µs |
| A byte received, and sent | 0.85 and 0.55 ns | 0.55 and 0.35 ns |
| Publishing 60 MiB, until the announcement, without the fsync | 25 ms | 28 ms |
| The API thread's time for reading 60 MiB | 20 ms | 26 ms |
| An fsync | 4 ms | 2.6 ms |

The estimates were too high for bytes and far too low for messages, whose cost is system calls, wake-ups and cold
caches. The errors nearly cancel in latency:

| Median | Simulated before | Simulated after | Hosts |
|---|---|---|---|
| CPU per block, `three-regions` | 141 | 187 | 221 |
| Key number, `three-regions` | 723 | 727 | 845, 852, 853; on other hosts 805 to 842 |
| Key number, `cold-paths` | 818 | 826 | 848, 864, 868 |
| Key number, 15 blocks of `reference` | 797 | 799 | |

So the simulator is 10 to 15% below the hosts at 1 Gbit/s, and 3 to 5% at 100 Mbit/s. The likely rest is the wait for
a core, which is mostly the tunnel's doing and is not modeled.

## The first touch, measured again

Six real processes on one busy machine (32 cores, load 22), ten blocks of 60 MiB, three alternating runs.

| Variant | CPU per block (ms) | Peak RSS after the first block (MiB) |
|---|---|---|
| A reserve for one witness (kept) | 165, 169, 154 | 141 |
| The whole cache touched at the start | 108, 114, 102 | 349 |
| `memory_cache_mib = 128` | 142, 105, 108 | 109 |

The second saves nothing: it moves the same work out of the measured period, and every short-lived or small process would
pay it in full. The pool already grows only between blocks. The third is a real saving, but the cache then holds two
blocks, so a late validator or a returning peer is served from disk. It is left to the operator.
