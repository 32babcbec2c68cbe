# The simulator's host model against real hosts

The costs in `calibration.rs` were set before the swarm had run on hosts, and were not changed afterwards. So the first
table is a prediction. It compares `aa48356` plus batched rounds, simulated with `diagnose SCENARIO --tunnel --cores N`,
with [one run on 97 hosts](host-series.md#the-swarm). Times are milliseconds until the last node.

| Scenario | Cores | Simulated: median, worst | Hosts: median, worst | Hosts: 2/3 of nodes | CPU: simulated, hosts |
|---|---|---|---|---|---|
| `roster` | 2 | 817, 839 | 1,586, 1,760 | 861 | 192, 234 |
| `roster-faults` | 2 | 838, 1,021 | 2,150, 2,468 | 929 | 244, 300 |
| `sentries` | 2 | 1,156, 1,185 | 1,978, 2,352 | 971 | 189, 248 |
| `mesh` | 2 | 1,195, 1,213 | 1,720, 1,905 | 1,182 | 182, 250 |
| `roster` | 1 | 1,516 to 1,540 in the first three blocks | 1,666, 2,035 | 1,340 | |
| `faults-40-mib` | 1 | 1,077, 1,328 | 1,209, 2,426 | 1,026 | 178, 162 |

The goal of 15% holds for the medians with one core, and not for the last node with two cores or for any worst block.
The wrong assumption was that hosts are alike. A few lose half of their time to other virtual machines, and they are last.

## Slow hosts

With `--cpu-speeds` of 0.35 for two hosts and 0.85 for the others, four blocks of `roster` resemble the hosts.
Those speeds were chosen after the measurement, so this is a fit.

| Variant, simulated | Last node | CPU |
|---|---|---|
| Unchanged | 1,696 to 1,872 | 244 |
| Twice the queueing allowance in the request window | 1,678 to 1,859 | 247 |
| Offers every 36 ms, not 15 | 1,594 to 1,889 | 226 |
| The same, and batches of 54 chunks, not 36 | 1,620 to 1,719 | 212 |
| Prefer a peer that already gets a request in this round | 1,673 to 2,060 | 252 |
| The rate estimate never falls | 1,595 to 1,622 | 228 |

The first guess, that the request window limits a slow host, has no support here. The last variant gained nothing on
hosts, at an earlier commit. The model has no steal time that varies from second to second.

## After the fix for busy hosts

The gap of the first table was mostly a [fault of the scheduler](busy-hosts.md), and not slow hosts. CPU speeds of 1, 1 and 0.8 in turn were then fitted to two runs without faults
(2 cores: 860 for 907; 1 core: 1,568 for 1,548). [The figures of 0.3.0](figures-0.3.0.md#the-simulator-against-the-hosts) has the errors on the later runs.
