# Version 0.4.0 on 401 hosts

**The question.** [One run on 1,000 hosts](host-series.md#1000-hosts) had a producer that sent 18 MiB/s, and neither 1,000 processes on 32 cores nor the simulator's
scenarios showed it. Does the deadline hold on many real hosts now? If not, is the cause the producer's 400 recipients, the rate
estimate, or the test network? 401 is the smallest count that gives a producer 400 recipients.

**Method.** Virtual machines with 2 cores, 1 Gbit/s, the six reference regions, an MTU of 60,000, and tunnels that use the same cores.
60 MiB every 2 s, eight blocks, and a new producer every second block. The build was `d59cfd4` with a temporary patch, which added traces and two switches: the number of
recipients, and a floor under both rate estimates at the configured rate. **Each row is one run**, in this order, with `benchmarks/python/run_series.py`.
Steal time moves between hosts from run to run. Times are ms.

| Run | Producers | Recipients | Rate | 2/3 of nodes | Last node: median, worst | Late blocks | Late reads of 3,200 | On hosts under 25% steal |
|--:|---|--:|---|--:|--:|--:|--:|--:|
| 1 | random | 160 (default) | estimated | 830 | 1,836, 2,952 | 5 | 7 | 0 |
| 2 | bare relay | | | 1,187 | 1,909, 3,349 | 6 | 199 | 177 |
| 3 | random | 400 | estimated | 891 | 5,554, **6,864** | 7 | 11 | 0 |
| 4 | random | 400 | floor | 917 | 1,759, 3,052 | 4 | 6 | 0 |
| 5 | random | 160 | floor | 827 | 1,778, 2,786 | 6 | 10 | 0 |
| 6 | 20% fail and return; 12 blocks of 5 to 60 MiB | 160 | estimated | 788 | 1,289, 3,773 | 5 | | |
| 7 | the same | 160 | floor | 867 | 1,299, 1,961 | 2 | | |
| 8 | random | 64 | estimated | 822 | 1,765, 2,337 | 5 | 6 | 1 |
| 9 | busy hosts | 400 | estimated | 1,002 | 1,478, 2,462 | 3 | **310** | 286 |
| 10 | busy hosts | 400 | floor | 950 | 1,608, 2,510 | 5 | **794** | 749 |
| 11 | busy hosts | 64 | estimated | 865 | 1,387, 1,657 | 3 | **3** | 0 |
| 12 | busy hosts | 64 | floor | 916 | 1,567, 2,814 | 4 | **6** | 1 |
| 13 | mesh of degree 6 | | estimated | 1,071 | 1,543, 1,753 | 5 | 6 | 0 |
| 14 | 20% behind sentries | default | estimated | 924 | 1,320, 2,420 | 1 | 1 | 0 |
| 15 | bare relay | | | 826 | 1,335, 1,456 | 0 | 0 | 0 |

Every witness arrived and verified, and only the deadline was broken. The relay used 210 to 243 ms of CPU per block in the roster runs without faults, and the bare relay 131 to 134.
A whole host used about 1,000 and 770.

## What this shows

1. **A producer with 400 recipients is near its host's limit, and a slow producer makes everyone late.** Sampled every 60 ms, its first copy took 690 to 915 ms in runs 3 and 4,
   against 576 to 600 with 64. With busy producers, two of 16 blocks took over 1,500 for that copy alone. Their hosts used 1,420 to 1,930 ms of CPU per block,
   against 840 to 1,260 with 64. A roster of 1,000 has 400 recipients by default.
2. **Otherwise a block is late at one to three starved hosts.** Most of them lose 40 to 70% of their two cores to steal time, and get about half a core
   while they download. They go on uploading meanwhile. The bare relay is late on such hosts too.
3. **The rate estimate makes that worse.** It takes the wait for a core for a queue in the link. It fell as low as 2 MB/s on a link of 118, and stayed
   low into the next block. The two worst runs (3 and 6) had it; but a floor alone is no fix (runs 10 and 12).

The 18 MiB/s did not recur: no roster producer's estimate fell, except in run 14 (to 30 MB/s). Item 1 with item 3 would explain it, as in a simulation
of 1,000 nodes whose producer has a `cpu_speed` of 0.5 or 0.3: its estimate fell to 107 and 3 Mbit/s, and the block took 1,662 and over 6,000. That is an inference. Rosters above 401 hosts were not run.

## What did not work

- **A plain cap of 64 recipients.** Simulated with 800 nodes, it costs 70 ms without faults (902 to 912, against 832 to 841). When the producer's peers pause,
  blocks take 4,451 and 3,645, against 923 and 971. When they withhold, the simulation did not end in nine minutes.
- **SIGSTOP as a model of steal time.** One of ten relays behind 1 Gbit/s links, stopped for 50% and 65% of the time in slices of 60 ms, took at most
  962 and 1,290, with or without the floor. Its kernel keeps running.
- **A slow `cpu_speed` for receivers** makes them late in the simulator, but by the same time with and without the floor. The model has no pause of a whole host.
