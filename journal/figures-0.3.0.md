# The figures of 0.3.0

These tables were the manual's until 0.5.0. Unless a row names another version, the build is a pre-release of 0.3.0: on hosts, `78af703`.
[Performance](../docs/performance.md) has the present figures and the method, and [host-series](host-series.md#the-series-of-78af703) what went wrong in these runs.
[figures-0.3.0.csv](figures-0.3.0.csv) has each block of the runs on hosts. Times are ms until the last validator has read 60 MiB, and CPU times are ms per block.

## 1,000 hosts, 2 cores

One run of a roster with faults, and a new producer every third block. Every witness arrived and verified.

| Block | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| MiB | 60 | 5 | 30 | 60 | 15 | 60 | 60 | 5 | 60 | 60 | 30 | 15 |
| 2/3 of nodes | 3,761 | 1,980 | 678 | 1,775 | 1,124 | 1,357 | 4,092 | 1,056 | 3,629 | 1,654 | 905 | 447 |
| Last node | **4,045** | **2,191** | 1,146 | **2,294** | 1,164 | **1,662** | **4,348** | 1,304 | **4,089** | **6,431** | **4,548** | 1,400 |

In six blocks every node was late, among them the first of each producer. The producer of block 0 sent only 18 MiB/s, [probably because](hosts-401.md#what-this-shows)
400 recipients overloaded its host and its rate estimate then fell.
A mesh and the bare relay were not run at this size. Version 0.2.0 met the deadline on 801 hosts in three regions, with a worst block of 1,431.

## 97 hosts, 2 cores

A row has the range of the medians of three runs of 4 to 10 blocks, and the worst block of all. A single median is one run.

| Case | Median | Worst | CPU | Target |
|---|--:|--:|--:|---|
| Bare relay | 875 to 896 | 1,442 | 163 | |
| Roster | 958 to 979 | 1,010 | 228 | the bare relay's median: **missed**, 1.10 times |
| Roster with faults | 1,025 to 1,051 | 1,279 | 282 | worst 1,250: **missed** in one run |
| 20% behind sentries | 1,092 to 1,111 | 1,133 | 242 | worst 1,200: met |
| The same with faults | 1,327 | **1,555** | 284 | 2 of 10 blocks late |
| Mesh of degree 6 | 1,192 to 1,270 | 1,355 | 278 | worst 1,300: **missed** in two runs |
| The same with faults | 1,406 | **1,744** | 305 | 3 of 10 blocks late |
| *0.1% packet loss* | | | | |
| Bare relay | 1,327 | 1,567 | 175 | |
| Roster | 990 to 1,045 | 1,053 | 245 | |
| Sentries | 1,147 to 1,220 | 1,230 | 256 | |
| Mesh | 1,304 to 1,373 | 1,421 | 296 | |
| *Stock kernel settings* | | | | |
| Roster | 986 to 1,030 | 1,046 | 240 | |
| Sentries | 1,094 to 1,223 | **1,571** | 252 | 1 of 12 blocks late |
| Mesh | 1,295 to 1,436 | 1,459 | 293 | |
| *Other versions and systems* | | | | |
| Version 0.2.0 | 865 | 915 | 327 | |
| The same with faults | 920 | 1,427 | 361 | |
| Version 0.1.0 | 1,429 | 1,663 | 406 | |
| gossipsub, blocks 5 s apart | 2,049 | 2,137 | 1,039 | |
| libtorrent, blocks 5 s apart | 2,706 | 2,737 | 991 | |

- The relay uses 1.4 times the bare relay's CPU time, and **misses** the target of 0.9. Touching the memory cache at the start costs another
  0.7 s once, which only the older versions' figures include. The validator stand-in uses 45 more. The journal has [the roofline](cpu-roofline.md).
- Without faults version 0.2.0 is about 100 faster.
- A roster node downloads 1.03 to 1.04 copies, and up to 1.10 with faults. The busiest uploads 1.56, which **misses** the target of 1.25.
- The largest resident size was 362 MiB, and 369 on 1,000 hosts.

### Sustained load

One run of 24 blocks in each row. The largest load without a late block lies between 30 and 80 MiB/s; loads between those were not run.

| Interval | Offered MiB/s | Delivered MiB/s | Median | Worst | Late blocks |
|--:|--:|--:|--:|--:|--:|
| 750 | 80 | 80 | 1,403 | 1,659 | 6 |
| 625 | 96 | 88 | 2,483 | 3,219 | 23 |
| 520 | 115 | 85 | 3,664 | 5,874 | 23 |

Above capacity the delay grows with each block, and every witness arrives.

## 97 hosts, 1 core

| Case | Median | Worst | CPU | Target |
|---|--:|--:|--:|---|
| Bare relay | 1,536 to 1,596 | 2,001 | 123 | |
| Roster | 1,850 to 1,904 | 2,064 | 211 | 1.1 times the bare relay: **missed**, 1.19 times. Every block arrived |
| Roster with faults, 40 MiB | 1,366 to 1,486 | 2,478 | 204 | **missed**: 8 of 30 blocks late, six of them after the crashed nodes return |
| Version 0.2.0 | no block reached every node | | 441 | |

## Simulated

### The corpus

The corpus draws networks of 100 to 1,000 nodes and their faults from a seed. These seeds had not been run before. The build is a pre-release of 0.3.0, and 24 of the 310 cases have 1,000 nodes.
A late block misses 1,500 ms.

```sh
witness-testnet corpus --seed 920000 --count 35   # under load: --count 10 --max-nodes 200
```

| Family | Blocks | Median | Worst | Target | Late | Download |
|---|---:|---:|---:|---:|---:|---:|
| No faults | 105 | 816 | 908 | 802 | 0 | 1.02 |
| 5 to 20 MiB | 140 | 295 | 478 | floor + 200, missed by 6 blocks | 0 | 1.03 |
| 20% fail and return | 160 | 910 | 1,273 | 1,050 | 0 | 1.07 |
| 20% hostile | 140 | 977 | 1,593 | 1,200 | **1** | 1.04 |
| Sentries, with faults | 151 | 1,033 | 1,746 | 1,300 | **3** | 1.50 |
| Mesh of degree 6, with faults | 141 | 1,099 | 2,106 | 1,500 | **15** | 1.27 |
| A block every second, with faults | 201 | 938 | 1,312 | 1,200 | 0 | 1.08 |
| A block every 625 ms | 160 | 826 | 1,009 | 1,100 | 0 | 1.01 |
| 10 Gbit/s | 105 | 318 | 422 | 260 | 0 | 1.02 |

Goodput was 86% above the capacity of the links and 66% above that of the CPU, against a target of 90%.

### Node count

Three blocks of the reference network with a pre-release of 0.3.0. [Benchmarks](../benchmarks/README.md#node-count-and-witness-size) has the command.

| Nodes | Median | Worst | Connections: mean, most | CPU |
|--:|--:|--:|--:|--:|
| 100 | 787 | 809 | 45, 59 | 205 |
| 1,000 | 900 | 908 | 68, 427 | 233 |
| 3,200 | 957 | 970 | 128, 1,099 | 276 |

### The simulator against the hosts

The CPU speeds were fitted to earlier runs without faults, and then left unchanged. The table has the simulator's error.

```sh
cargo run --release --example diagnose -- scenarios/hosts/97/roster.toml --seed 11 --tunnel --cpu-speeds 1,1,0.8
```

| Case | Median | Worst |
|---|--:|--:|
| Roster | −11% | −12% |
| Roster with faults | −6% | **+29%** |
| Sentries | +10% | +12% |
| Mesh | −1% | −8% |
| Roster, 1 core | −14% | **−19%** |
| The same with faults, 40 MiB | −2% | **−26%** |
| 1,000 hosts | **−57%** | **−80%** |

The target of 15% holds for every median on 97 hosts. The simulator did not predict the run on 1,000, because these scenarios have no [steal time](../docs/simulator.md#busy-hosts).
