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

**Tests.** `tools/simulator/tests/promises/restarts.rs`, `keeps_substitutes_only_while_neighbors_are_unreachable` in `crates/strategy/tests/swarm.rs`, and
`computes_hints_only_when_a_shared_allowance_is_exhausted` in `crates/transport/src/connector.rs`. The runs above need idle cores, and are not in CI.
