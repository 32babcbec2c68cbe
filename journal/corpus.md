# The corpus

## Problem

The first core was tuned on named scenarios, and each new scenario found a late block. The random
sweep could not replace them: its witnesses have at most 4 MiB, so no link is ever full.

## Generator

A case depends only on its family, its seed and `--max-nodes`. The generator is keyed by the family's
name, so a new family changes no existing case.

| Drawn | Range | Reason |
|---|---|---|
| Nodes | 100 to 1,000, median 180; every tenth seed 1,000 | The cost grows with the node count, and most causes show at 200 |
| Regions | 3 to 8 points on a globe, sizes up to eightfold apart, up to two with 3 to 8 nodes | Points keep the triangle inequality; small regions were the known weakness |
| CPUs | a third each at 0.7, 1 and 1.4 | |
| Disruptions | 1 to 3, a fifth of the nodes together, 30 to 600 ms into a block | The witness is in flight |
| Blocks | until every returning node is due, with one rotation | |

The sustained and overload families have 100 to 200 nodes, and 16 and 15 blocks. So `sustained` does
not show that a rate holds for 200 blocks.

## Host model

The event loop, the API, the kernel and the validator share a host's cores. The loop runs in rounds,
and pays for each wake-up, system call, frame and byte. The first touch of a page is slow. The
constants are in `crates/simulator/src/calibration.rs`.

## Baseline: the core of `d7c1c22`

Commit `913aac3` has that core with the corpus and the host model. Both were compared with those of
`21604d9`, on the new core. They differ in one rule: the later one also reports a blocked connection
after a control frame. Simulated:

```sh
witness-testnet corpus --family FAMILY --seed 900000 --count CASES --threads 4
```

| Family | Cases | Blocks | Median ms | p99 | Worst | Over target | Over 1.5 s | Download | Upload | CPU s to simulate |
|---|---|---|---|---|---|---|---|---|---|---|
| reference | 30 | 90 | 774 | 859 | 859 | 21 | 0 | 1.00 | 1.33 | 397 |
| small | 30 | 120 | 291 | 418 | 421 | 0 | 0 | 1.02 | 1.29 | 218 |
| ten-gigabit | 30 | 90 | 313 | 444 | 444 | 90 | 0 | 1.02 | 1.32 | 242 |
| failures | 30 | 140 | 840 | 1812 | 2048 | 16 | 3 | 1.06 | 1.67 | 763 |
| every-second | 30 | 171 | 947 | 1552 | 2030 | 11 | 3 | 1.08 | 1.53 | 826 |
| attacks | 30 | 120 | 995 | 1440 | 1646 | 18 | 1 | 1.05 | 2.55 | 1042 |
| sentries | 30 | 121 | 1011 | 1375 | 1457 | 6 | 0 | 1.05 | 2.31 | 1004 |
| mesh | 30 | 113 | 1190 | 2287 | 2528 | 20 | 20 | 1.24 | 3.21 | 1057 |
| sustained | 10 | 160 | 1416 | 16014 | 17289 | 128 | 77 | 1.22 | 1.59 | 340 |
| link-overload | 10 | 150 | 4384 | 16744 | 16898 | - | 98 | 1.63 | 2.74 | 1086 |
| cpu-overload | 10 | 150 | 8898 | 32920 | 36876 | - | 100 | 1.73 | 2.84 | 3033 |

The worst goodput is 0.32 with an overloaded link and 0.26 with an overloaded CPU. In those families'
worst cases all five small blocks after the overload are late.

## The simulator's speed

In a profile of `failures`, seed 3, with 150 nodes on the new core, no function of the simulator took
more than about 3%. The largest were the closures and sorts of the core's request scheduler, so the
simulator was left as it is.
