# Steal time and the core's own work in the simulator

## Problem

[401 hosts](hosts-401.md) showed two failures that no simulated scenario had shown:

- **(a)** A producer on a busy host makes most other hosts late if it has 400 recipients, and not if it has 64.
- **(b)** A starved receiver's rate estimate collapses, and its read takes seconds.

The scatter and the rate controller will be redesigned against the simulator, so it must show both first. It had constant CPU speeds,
and it charged nothing for the core's scans of its peers.

## The model

| Part | Model | Source of its constants |
|---|---|---|
| Pauses | All cores of a host pause together. The CPU model runs on a clock that stops in a pause, and every event of the host waits for its end | |
| Their lengths | Runs are exponential, with a mean of 4.5 ms. Pauses are lognormal (σ = 1.1). Their mean changes every second, by a lognormal factor (σ = 0.5) | Samples of 22 hosts, every 100 ms |
| Downlink | It works during a pause. Packets then queue before the kernel without a limit, and are acknowledged only once it has processed them | |
| Uplink | A queue of 25 ms instead of 2, which drains during a pause | Reads behind busy producers |
| Tunnel | 45 µs for each burst and 3.4 ns for each byte, instead of 20 and 5.9 | CPU time of the hosts and their producers |
| The core's scans | 35 ns for each peer visited | A regression on one machine |

The schedule of pauses depends only on the seed and the node. So two designs meet the same pauses, and their comparison is paired.

**Counting the core's work.** The iterators of `PeerMap` count the entries that they yield, so a new design is charged without any change.
The scatter's search for the earliest turn runs over a `Vec`, and counts itself. A temporary build timed every call of the core at six of 1,000 simulated nodes
(one machine, Xeon at 2.1 GHz, three runs beside other load). Least squares gave 33, 35 and 43 ns for each visit at the producer (R² = 0.83 to 0.89), and 43, 47 and 64 ns
at receivers, whose state the other simulated nodes evict from the cache. A comparison of two turns took 8 ns in the run that had enough of them.
Scans of chunks and of bitmap words are charged only through the visits around them. Catch-up scans `BTreeMap`s and is not charged, so the simulator does not show [bug 246](bugs/bug-246-restarts-saturate-shared-cores.md).

## Calibration

**Pause lengths.** The sampler on each host slept for 100 ms, so its excess interval is the remainder of a pause. A grid of 236 settings was scored on the mean and three percentiles of that
excess, and on the spread of the steal share over 100 and 600 ms, during downloads. Without a share that changes over time, the best error was nine times as large. The optimum is flat:
runs of 3 to 6 ms, σ of 0.9 to 1.1, and intervals of 0.6 to 2 s fit about equally.

**Everything else** was fitted to runs 1, 3, 4 and 11. Each simulated host got the steal time that its real one had in that run, and the runs' switches were a temporary patch.
Reads are in ms, by the host's steal time; each row is one simulation of the four runs.

| Variant | Under 5%: median, CPU | 40 to 50%: median, p90 | Run 11: worst median of a block | Late reads in runs 1, 3, 4, 11 |
|---|--:|--:|--:|--:|
| **Real hosts** | **865, 1,038** | **1,025, 1,265** | **1,005** | **7, 11, 6, 3** |
| First guess: 1.45 times the ratio of paused to running time, runs of 3 ms, old tunnel, 2 ms uplink queue | 905, 1,245 | 1,367, 1,781 | 2,385 | 12, 39, 32, 1,067 |
| The same with a tunnel of 45 µs and 3.8 ns | 941, 1,137 | 1,291, 1,710 | 2,439 | 8, 36, 26, 667 |
| **The model** | **860, 1,037** | **1,053, 1,328** | **1,309** | **4, 12, 10, 4** |
| The model with the old tunnel | 875, 1,221 | 1,156, 1,500 | 2,014 | 11, 15, 14, 401 |
| The model with a 2 ms uplink queue | 886, 1,056 | 1,067, 1,409 | 2,150 | 4, 11, 11, 399 |
| The model with 0.75 times the ratio, and runs of 6 ms | 861, 1,031 | 975, 1,195 | 1,096 | 1, 10, 3, 0 |

**Held-out runs.** Runs 5, 8, 9, 10 and 12 were simulated once, after the constants were fixed. Their summaries had been read before, but entered no fit.
This is runs 5, 8 and 12, without the producers; each cell is real / simulated.

| Steal time | Hosts | Median | p90 | p99 | Worst | Late, % | Host CPU per block |
|---|--:|--:|--:|--:|--:|--:|--:|
| Under 5% | 649 | 812 / 818 | 918 / 887 | 1,078 / 1,087 | 1,127 / 1,120 | 0 / 0 | 1,022 / 1,028 |
| 5 to 20% | 428 | 824 / 824 | 948 / 923 | 1,092 / 1,091 | 1,542 / 1,133 | 0.0 / 0 | 1,011 / 1,002 |
| 20 to 30% | 56 | 859 / 866 | 996 / 1,008 | 1,216 / 1,168 | 2,338 / 1,278 | 0.2 / 0 | 905 / 930 |
| 30 to 40% | 37 | 898 / 911 | 1,051 / 1,107 | 1,254 / 1,333 | 1,562 / 1,398 | 0.3 / 0 | 840 / 847 |
| 40 to 50% | 15 | 975 / 1,010 | 1,414 / 1,308 | 1,773 / 1,775 | 2,053 / 1,907 | 5.8 / 3.3 | 758 / 807 |
| Over 50% | 6 | 1,218 / 1,230 | 1,953 / 1,755 | 2,818 / 1,913 | 2,818 / 1,913 | 25 / 21 | 662 / 724 |

| Run | Producers, recipients | Late reads at other hosts | Worst median of a block | Worst read |
|--:|---|--:|--:|--:|
| 5 | random, 160 | 10 / 7 | 847 / 858 | 2,788 / 1,913 |
| 8 | random, 64 | 6 / 2 | 831 / 842 | 2,338 / 1,775 |
| 9 | busy, 400 | 307 / 406 | 1,513 / 1,583 | 2,463 / 1,822 |
| 10 | busy, 400 | 787 / 64 | 2,243 / 1,478 | 2,511 / 1,979 |
| 12 | busy, 64 | 6 / 5 | 1,072 / 1,084 | 2,818 / 1,907 |

### The misfit

- **The worst read is 20 to 30% too short** in every held-out run. A real host's steal time also moves over many seconds: one went from 15% to 65% within a run.
  So real hosts with a low mean have rare late reads, and simulated ones have none.
- **Run 3's worst host took 6,865 ms, and 2,935 in the model.** It had 73% steal time and was hardly ever idle, so it lost 83% of the time in which it had work. With 85%, the model gives 5 to 7 s.
- **Which of a busy producer's blocks is late is chance,** in both. Run 9's late blocks came from a producer with a mean of only 12%. Compare designs on several seeds.
- **The counts of late reads jump,** because a block near 1,500 ms is late at no host or at all. Compare the blocks' medians too.
- The tunnel's costs and the uplink queue are fits to one test network with an MTU of 60,000, not measurements of its parts. The hosts' regions were not recorded, and were assumed.

## Wrong guesses

- **That the paused share is steal / (steal + busy),** or the steal time during downloads, which has 1.45 times the ratio. Both are far too slow. Real cores pause independently and a waking thread takes the one
  that runs, which a pause of the whole host cannot do. The plain mean of `/proc/stat` fits, with fewer pauses of the same length. Independent cores were not built.
- **That the old tunnel costs were right,** since they matched 97 hosts. A producer with 400 recipients used 585 ms more CPU per block than other hosts, and 340 more in the model.
- **That a paused sender's link is idle.** Then a producer with 55% steal time needs 2 s for a block, where a real one took 1 s. Queues of 10, 25 and 50 ms gave about the same times.
- **That any starved receiver's estimate collapses.** In one region it did not. It takes distant peers, whose replies are in flight when a pause starts.
