# Mass restarts on shared cores

## Problem

1,000 relays on 32 cores, with 5 MiB every 2 s, fell behind for good ([bug 246](bugs/bug-246-restarts-saturate-shared-cores.md)). A fifth of them pauses at 6 s and a fifth crashes at 12 s, each for 3.5 s.
The roster has three regions on loopback, and `memory_cache_mib = 16`. All figures are from one machine unless they are called simulated.

The wrong guess was that the restarts cause it. On 32 AMD EPYC virtual cores, the first block is late already, and the second never arrives. Any load above capacity started loops that kept it there.

## What `perf` and the socket counts showed

| Cause | Size | Change |
|---|---|---|
| A start computed a [dial hint](handshake-admission.md) for every roster node, on the thread that dials and accepts | About 0.12 ms each, so quadratic for the network | Hints are computed when a shared handshake limit is first reached |
| AWS-LC seeded its generator from CPU jitter | About 70 ms for each start | The build selects the kernel's generator (`.cargo/config.toml`). `cargo install --git` ignores that file, and keeps the cost |
| Round trips included waits for a core, so loopback connections got padding | 0.36 bytes per witness byte | Padding is sized by at most twice the kernel's minimum round trip: 0.00 |
| Each overdue request and stalled download added connections, whose offers caused more timeouts | 61 connections per node became 160 | For 1 s after a timer that was 50 ms late, only one timeout in 15 s adds any |
| Each failed dial added a neighbor for 60 s | A third more connections after a staggered start | A busy node drops it 3 s after the neighbor has returned |
| Requests expired and were repeated | Up to 4.5 downloaded copies | Timeouts follow the wait for a core |
| The rate estimate took that wait for a queue | Down to 1 Mbit/s | The new rate controller |

The first three were measured only together. With 250 relays on 8 cores, the first start took 4.0 s instead of 8.1, and the worst block 1,248 ms instead of 2,101 (one run each).
With the fourth and fifth, on 5 cores, a node had 52 connections 8 s after the restarts instead of 99. A first version, with the transfers' measure of the wait, later reached 104 as well; with the timer's, 53 was the peak. Simulated, 60 nodes at 3% of the reference speed end with 22 instead of 53.

Fewer connections alone were not enough: that run on 5 cores did not recover.

### What was tried and dropped

- **Padding for the growth of a round trip,** for paths that lengthen. Under load every round trip grows, and padding stayed at 0.14.
- **The transfers' measure of the wait for a core.** It is not updated while a node is idle, so an old value would suppress the search for a commitment.
- **Dropping substitutes on every node.** A roster of 18 then took 870 ms instead of 798, a sentry's test 1,477 instead of 1,361, and one block of the sweep 2,345 (simulated).
  Every run then ended within the minute in which nodes still had the substitutes from their start, 29 connections instead of 22. [Later](host-queues.md), the loss was traced to small regions, and every node now drops them.

## Results

The slowest block of each run in ms, old (`5852316`) and new (`a64d04e`; `072bb22` in the first row), alternating in the first two rows. The new side includes all other changes between those commits.

| Relays and cores | Before | Now |
|---|---|---|
| 250 on 8 Xeon cores, beside other load | 2,134; 1,977; 1,168 | 1,600; 1,263 |
| 600 on 32 EPYC cores | 11,498; 1,821; 1,842 | 1,115; 1,206; 1,084 |
| 800 on the same | not run | 8,061: the four blocks from the restarts on are late |
| 1,000 on the same | 10 of 12 blocks are not delivered everywhere | 8 of 12 are not, and none is on time |

**The target of 1,000 is missed.** Among 600, a relay uses 51 ms per block on those cores, where it used 65, and the runner reads and hashes every witness beside it. With 1,000 relays, each has 64 ms.
So there is no room for the restarted fifth, which adds two missed blocks each and its handshakes. Idle relays alone take 9 of the 32 cores, mostly for heartbeats.
Above capacity the network still does not recover within the run: 1.5 to 1.8 copies are downloaded, and the cause of the rest was not traced. The run was not repeated on 32 Xeon cores.

### A restart of the whole network

Every relay but the producer is killed, and started 1 s later. Seconds from the first start until the last is ready, on 8 Xeon cores, one run each:

| Relays | Before | Now |
|---|--:|--:|
| 120 | 2.5 | 1.0 |
| 240 | 5.5 | 2.1 |
| 480 | 26.0 | 5.2 |

A first start of 1,000 on the EPYC cores takes 4.4 to 5.3 s instead of 11.3.

## Against 0.4.0, and the cause of the extra downloads

`benchmarks/python/measure_restarts.py`, three alternating runs of `d59cfd4` and of main between `71514a9d` and `fa9df51a`. The machines had 32 AMD EPYC virtual cores and ran nothing else,
but their hosts did: "stolen" is the time for which those cores waited for the host, in core-seconds per run. The restarted fifth returns before block 8. A cell has the three runs, in order.

| Relays | Build | Worst of blocks 0 to 7, ms | Worst of blocks 8 to 11 | Blocks not delivered everywhere | Downloaded copies | Stolen |
|---|---|---|---|---|---|---|
| 800 | 0.4.0 | inf; inf; 1,781 | inf; inf; inf | 11; 5; 4 | 1.57; 1.64; 1.93 | 60; 13; 10 |
| 800 | Main | 1,497; 1,297; 1,318 | 16,350; 8,940; 3,165 | 0; 0; 0 | 2.33; 2.00; 1.41 | 75; 20; 2 |
| 1,000 | 0.4.0 | inf; inf; inf | inf; inf; inf | 12; 10; 11 | 1.42; 1.88; 2.42 | 20; 1; 30 |
| 1,000 | Main | 1,696; 8,841; inf | inf; inf; inf | 2; 1; 6 | 2.51; 2.35; 2.18 | 3; 2; 22 |

**The target of 1,000 is still missed, and 800 are late after the restarts.** On 8 Xeon cores, 250 relays used half of the cores and were on time (worst 866, one run), so that machine holds about twice as many.

### Where the CPU time goes

`perf` of 500 relays on 8 Xeon cores, which fall behind in the same way:

| Part | Share of the run |
|---|--:|
| Event loops, with hashing and encryption 9, and no other symbol above 2.4 | 57% |
| API threads, which also answer the runner's samples | 12% |
| The runner's validators | 10% |
| Dials and handshakes, of which more than half belong to the first start | 7% |
| Samples of the host's usage, [now cheaper](cpu-terms.md#a-second-search-in-the-daemon) | 5% |
| Records, disk reads and process starts | 9% |

The wrong guess was again handshakes or catch-up. Dials and handshakes take up to 1.8 of the 8 cores, in the two seconds of the restarts. Before those, a block already fills the cores for 1.2 of its 2 s.
The restarted fifth then reads its missed blocks and three earlier ones, which explains a few late blocks. It does not explain 2.5 copies.

### Peers fetch what a stalled node reads

By default the testnet's relays share 4 GiB of disk. From 800 relays on, that is at most the 5 MiB of one witness each, and the memory cache holds three. So only its producer still has a block that is 6 s old.
A restarted node's download of it stalls. Each of its peers then fetches the witness for it, stalls too, and asks its own peers. None of them stores the witness, and the next one evicts it.

With 450 real relays on 8 Xeon cores and 4 MiB of disk, the 360 that never restarted went on downloading 1 to 2.4 witnesses every 2 s, for 14 s after their validators had read the last block.

| Case | Downloaded copies | CPU ms per block | Worst block, ms |
|---|---|---|---|
| 450 relays, 4 MiB of disk (one run) | 1.87 | 50 | inf |
| 9 MiB of disk, which is one witness | 1.13; 1.15; 1.18 | 24; 26; 26 | 2,758; 2,845; 3,450 |
| The same, and 48 MiB of memory | 1.07; 1.09; 1.08 | 26; 25; 24 | 3,276; 2,694; 2,162 |
| Simulated, 60 nodes at 4.5% of the reference speed, 4 MiB of disk, seeds 1 and 2 | 1.82; 2.09 | | 2,418; 8,903 |
| The same with 64 MiB | 1.41; 1.35 | | 2,714; 5,313 |
| 4 MiB, and no fetch for a roster peer | 1.29; 1.26 | | 3,797; 2,196 |
| 64 MiB, and no such fetch | 1.27; 1.24 | | 2,312; 4,846 |

The last two rows are an experiment that confirms the cause, and no fix: that fetch is how a node reaches a witness which none of its peers holds. With enough CPU time, 100 simulated nodes download only 1.19 copies with the small disk.
A fix would keep a node whose timers are late from passing the search on. It changes what honest nodes send, and was not built.

Two series with larger caches on the EPYC machine decided nothing, because its host was overloaded and the first block was late already. With 1,000 relays and 48 MiB of memory, main left 8, 2 and 11 blocks undelivered, and `e933cb75` 7, 10 and 9 (20 to 260 core-seconds stolen).
With 800 relays and 40 MiB of disk, main left 0, 10 and 11, and 0.4.0 left 3, 3 and 11 (160 to 570 stolen). Main's first run there downloaded 1.12 copies, and was on time again from block 10.

### The whole network restarts in linear time

`--part all`, alternating on the EPYC cores. Seconds from the restart until the last relay is ready:

| Relays | 0.4.0 | Main | Main, ms per relay |
|--:|---|---|--:|
| 250 | 1.5; 1.3; 1.5 | 1.1; 0.9; 1.0 | 4.0 |
| 500 | 4.0; 3.8; 3.6 | 1.8; 1.7; 1.6 | 3.4 |
| 1,000 | 11.4; 10.6; 10.4 | 3.8; 4.1; 3.6 | 3.8 |

**Tests.** `tools/simulator/tests/promises/restarts.rs` with its expected failure, `keeps_substitutes_only_while_neighbors_are_unreachable` in `crates/strategy/tests/swarm.rs`, and
`computes_hints_only_when_a_shared_allowance_is_exhausted` in `crates/transport/src/connector.rs`. The runs above need idle cores, and are not in CI.
