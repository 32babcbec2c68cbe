# CUBIC on short paths until they lose packets

## Problem

On 97 hosts, private nodes took up to 4.2 s while their sentries were on time. [CUBIC below 8 ms](hosts-401-bounded.md#bbr-on-short-paths) had 0 of 50 late blocks, against 5 of 50 with BBR.
But CUBIC is slow after a loss, which those hosts did not have.

## The design that was tried

A path of 1 to 8 ms in a mesh, or between a sentry and its private peer, starts with CUBIC. It moves to BBR after a loss, and back after 64 MiB without one.
On real sockets a loss is two retransmissions that no DSACK has shown to be spurious, because a delay spike also causes retransmissions.
The commit "Try CUBIC on short paths until they lose packets" has the experiment, and the next commit removes it.

## Real sockets

One machine: three relays in a full mesh, in network namespaces, with 1 Gbit/s, 60 MiB and `tcp_slow_start_after_idle=0`. Each connection carries half of a link or more.
The kernel had no `netem`, so a router between TUN devices added a round trip of 1.2 or 2 ms, the loss, and the delay spikes. A spike holds all packets to one node for an exponentially distributed time.
The relays had eight cores at high priority on a busy machine. Runs of six blocks alternated. Each cell has the mean and the worst block of each run, in ms.

| Path | BBR | CUBIC until a loss |
|---|---|---|
| Spikes of 4 ms for half of the time, MTU 60,000 | 748, 784 | 716, 746 |
| Of 6 ms for 80%, MTU 60,000 | 744, 769; 715, 764 | 748, 779; 704, 735 |
| Of 20 ms for 60%, MTU 60,000 | 779, 822; 781, 905 | 783, 867; 815, 982 |
| Of 15 ms for 40%, MTU 9,000 | 753, 794; 802, 893; 781, 887 | 843, 935; 822, 1,020; 781, 872 |
| 0.1% loss, MTU 1,500 | 953, 1,044; 812, 906; 736, 787 | 961, 1,028; 787, 1,012; 870, 917 |

No block was late with either, so **the collapse was not reproduced**. The transport already leaves BBR while the round trip is over twice its minimum and data is waiting, and a sampled socket showed that.
With spikes, CUBIC's first block was usually the slower one. Unlike steal time, these spikes do not delay the sender's pacing timer, which only BBR uses.

## Simulated

60 nodes in the six reference regions, two blocks of 60 MiB, seeds 101 to 110. The mean of the last node in ms, and the paired difference with its standard error:

| Set | BBR | CUBIC until a loss | Difference |
|---|--:|--:|--:|
| Mesh of degree 6 | 1,062 | 1,049 | −13 ± 6 |
| With tunnels and up to 40% steal time | 1,235 | 1,236 | +1 ± 12 |
| With 0.1% loss | 1,419 | 1,433 | +14 ± 11 |
| A fifth behind sentries, with that steal time | 1,145 | 1,184 | **+39 ± 15** |
| A fifth behind sentries, with 0.1% loss | 1,013 | 1,013 | 0 ± 8 |

## Decision

BBR stays. The design wins in neither test, and adds state to the transport and the simulator. The five late blocks on hosts remain unexplained: they came from few runs, and the worst series had one host that was nearly always last.
The next run on hosts should sample `ss -tin` at both ends of a late private node's connections.
