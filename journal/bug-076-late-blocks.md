# Bug 76: Some scenarios have late blocks

**Open.**

**Found by** the simulator's scenario files, corpus and sweep.

**How it shows, and the causes.** Figures are simulated, in ms.

| Case | Worst | Cause |
|---|---|---|
| `mesh/packet-loss` | about 1,550 | A long hop with loss takes three times its delay, and a chunk from Tokyo needs two of them |
| `hosts/1000/mesh-faults` | about 1,600 | A restarted node has six connections of over 210 ms, all in slow start |
| `load/uneven-links` | about 1,550 | The announcement and the bytes alone take 1,482 at a distant node of 400 Mbit/s |
| A validator whose round trips all rise from 10 to 310 ms | 2,801 for the block after the step, and about 1,600 for the next two | TCP's windows and the estimates adapt slowly. Without a step, its first block takes 1,589 with BBR and 4,812 with CUBIC |
| The first block after a link falls to 10 Mbit/s | 1,725, with 1 of 16 seeds | Not traced. In sweep seed 289, padding for six new connections shared such a link |
| Corpus `mesh` 770000, with 40 nodes | 1,656 | Not traced |

[Open failures](open-failures.md), [late blocks](late-blocks.md) and [mesh priorities](mesh-priorities.md) have further cases, and the failed attempts.

**Fixed so far.** [Bug 132](bug-132-slow-link-requests-twice.md) was one cause of late blocks at throttled nodes. The fixes of bugs 31 to 33 and 48 did not cure `mesh/packet-loss` (1,553 to 1,540).
A limit on a node's padding over all its connections has not been tried.

**Tests.** `.ci/late-scenarios` marks the three files as expected failures. So is `much_longer_paths_do_not_delay_a_validator_after_two_seconds` in `crates/simulator/tests/estimates.rs`.

**Marginal cases.** `attacks/neighbors-withhold` had one node at 1,640 ms at `c4da847`, and at most 1,331 ms at `8be6808`, which changed nothing aimed at it.
It passes by chance, and so does sweep seed 289. The first was not traced.
