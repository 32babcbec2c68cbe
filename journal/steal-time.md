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

- **The worst read is 20 to 35% too short** in every held-out run. A real host's steal time also moves over many seconds: one went from 15% to 65% within a run.
  So real hosts with a low mean have rare late reads, and simulated ones have none.
- **Run 3's worst host took 6,865 ms, and 2,935 in the model.** It had 73% steal time and was hardly ever idle, so it lost 83% of the time in which it had work. With 85%, the model gives 5 to 7 s.
- **Which of a busy producer's blocks is late is chance,** in both. Run 9's late blocks came from a producer with a mean of only 12%. Compare designs on several seeds.
- **The counts of late reads jump,** because a block near 1,500 ms is late at no host or at all. Compare the blocks' medians too.
- The tunnel's costs and the uplink queue are fits to one test network with an MTU of 60,000, not measurements of its parts. The hosts' regions were not recorded, and were assumed.

## Wrong guesses

- **That the paused share is steal / (steal + busy),** or the steal time during downloads, which has 1.45 times the ratio. Both are far too slow. Real cores pause independently and a waking thread takes the one
  that runs, which a pause of the whole host cannot do. The plain mean of `/proc/stat` fits, with fewer pauses of the same length. Independent cores were not built.
- **That the old tunnel costs were right,** since they matched 97 hosts. A producer with 400 recipients used 585 ms more CPU per block than other hosts, and 340 more in the model.
- **That a paused sender's link is idle.** Then a busy producer is late even with 64 recipients, as the table shows. Under the first guess, queues of 10, 25 and 50 ms gave about the same times.
- **That any starved receiver's estimate collapses.** In one region it did not. It takes distant peers, whose replies are in flight when a pause starts.

## Both failures, with controls

All simulated, with temporary patches for the controls. Times are ms.

**(a)** `targets/busy-producers-1000.toml`, seed 1, with the same pauses in both rows. Its producers have 30 to 50% steal time.

| Recipients | Median read of each block | Late reads at hosts under 25% | Frames at the producer, per block |
|--:|---|--:|--:|
| 400 (default) | 1,591, 1,598, 1,219, 943, 2,153, 1,360, 2,510, 1,433 | 3,716 | 10,468 to 22,702 |
| 64 | 1,048, 1,587, 920, 872, 1,243, 918, 970, 1,083 | 928 | 2,988 to 6,261 |

With 64, one block of eight is still late everywhere. None of 16 was on the real hosts, or in their simulation above, where fewer producers were that busy.

**(b)** `targets/busy-hosts-401.toml`, and four starved hosts among 24 in two regions.

| Scenario | Last node, with the estimate | With a floor under it |
|---|--:|--:|
| 401 hosts, seed 1: median, worst block | 1,396, 2,040 | 1,343, 1,736 |
| Seed 2 | 1,459, 2,335 | 1,410, 2,149 |
| Seed 3 | 2,247, 3,542 | 1,721, 3,190 |
| 80% steal time: worst of three blocks, seeds 1 to 4 | 3,957, 5,104, 4,363, 3,550 | 4,014, 4,144, 4,017, 3,135 |
| 85% | 6,616, 5,863, 6,202, 6,901 | 4,266, 5,274, 4,553, 5,018 |

The 32 starved hosts of the last two rows lowered their downlink estimates to between 2 and 24 MB/s, from 118. The real one had 2, with a timer 27 to 43 ms late; a simulated one has the same lateness.
**A floor takes 35% off at most, and usually much less.** The rest is the lack of CPU time, so a new rate controller alone will not bring these hosts within the deadline.

`tools/simulator/tests/busy_hosts.rs` has a small expected failure for each. In that of (a), the mean read is 1,039 with 24 nodes and 1,692 with 96, or 1,071 with 10 recipients.

## The baseline

Version 0.5.0 before any work on the scatter or the rates, simulated, seed 1. [Where the time goes](where-the-time-goes.md#simulated-800-nodes) has 800 nodes.

| `scenarios/targets/` | Last node: median, worst | Late reads | Frames at the producer, per block | Target |
|---|--:|--:|--:|---|
| `slow-producer-100` | 987, 1,014 | 0 | 1,508 to 1,758 | |
| `slow-producer-1000` | 1,702, 1,786 | 1,244 | 14,708 to 16,762 | 1,200; within 10% of 100 nodes, with 1.25 times their frames. It has 9.4 times |
| The same, without the charge for scans | 1,644, 1,724 | 4 | 13,491 to 14,914 | |
| `busy-hosts-401`, seeds 1 to 3 | 1,396, 2,040; 1,459, 2,335; 2,247, 3,542 | 1; 5; 15 | 3,869 to 6,001 | median 1,200 |
| `busy-hosts-1000` | 2,051, 2,743 | 27 | 9,305 to 10,962 | no late block |
| `busy-producers-1000` | 2,891, 3,410 | 4,036 | 10,468 to 22,702 | none at hosts under 25% |
| `every-second-3000` | **No validator but the producer read any block** in the 25 s that were simulated | all | 8,718 to 26,904, and none in two intervals | 1,250 |

At 3,000 nodes a producer has 1,024 recipients. At half the speed, its relay was charged 0.8 to 2.7 s of CPU time per second, except in two intervals in which it read no frame.
That it then lowers its rate, and that later blocks displace earlier ones, is an inference: no timeline was recorded, and no control was run.
Version 0.4.0 with hosts of full speed and without the charge for scans delivered two such blocks in 970 and 1,069.

**The charge is off without `[[hosts]]`.** With it, `mesh/packet-loss.toml` takes 1,653 instead of 1,630, and its bound is 1,650. The 83 other scenario files that were run with the charge kept their verdicts.
Another 22, among them those with 1,000 nodes, were not run, nor were the Rust tests, the sweep or the corpus. Without `[[hosts]]`, 43 scenarios had identical histories before and after the model.

## Speed

The goal is ten blocks at 3,000 nodes in five minutes on 32 cores. The machine was shared, so a temporary build recorded the CPU time of each window of 64 shards.
The critical path follows from those times and the delays between the shards. All figures are from one machine, for `every-second-3000`, in seconds.

| Virtual time | CPU time | Critical path |
|---|--:|--:|
| The start, 5 s | 275 | 8 |
| Ten blocks, to the planned end at 11 s | 2,008 | 56 |
| 15 s more, in which the validators still wait | 3,691 | 139 |

That run got 22 cores on average, used 13 GiB, and was stopped after 285 s. **The ten blocks fit:** 2,283 CPU-seconds are 104 s at that rate. **The whole run does not,** as long as the relay fails there,
because the simulator waits up to 30 s more for late reads. No complete run was timed.

| Change | Gain alone |
|---|---|
| [Catch-up](catch-up-by-segment.md) sums its votes, instead of tallying all of them for each frame | The start: 955 → 275 CPU-seconds, in runs that also differ by other commits |
| `Availability` scans only the bitmap words that can hold an obtainable or a new chunk | A backlog behind a slow producer, 151 nodes: 92 → 70 CPU-seconds, in one pair of runs. The history is identical, as are those of 28 other scenarios |

The guess was that the producer's shard is the critical path, because of its scans. The busiest shard has only 1.1 to 2.2 times the median's work. Without a backlog the profile is flat:
no function has 5%, and the simulator's own code was left unchanged.
