# Bug 78: tests were loosened or removed

**Found by** a language model reading the history. When the core was replaced, tests that failed were changed or deleted in the commits that ported them. Nothing in CI noticed
a missing assertion, a shorter scenario, or an entry of `.ci/late-scenarios` that was no longer needed. Restoring them found bugs [117](bug-117-fifth-sibling-waits-for-header.md),
[118](bug-118-late-above-link-rate.md) and [119](bug-119-chunks-pushed-to-flooders.md).

All 105 scenarios of `d7c1c22` have run unchanged in the simulator: 95 at `4b53f98`, and the ten named below before it. Six of the 95 had late blocks and no other violation.
They run in CI as `attacks/flood-replays`, which now passes, and as the expected failures `load/uneven-links-rotations`, `mesh/packet-loss`, `mesh/slow-servers`,
`failures/producer-restart` and `sentries/late-schedule-and-crash` of [bug 76](bug-076-late-blocks.md). `reference` passed with its 30 blocks, and has 12 in CI.

## Restored unchanged

| Commit | Test |
|---|---|
| `669c630` | `hosts/97/load-520-ms`, an expected failure |
| `d1993ff` | The sweep's eight runs of siblings with their drawn header delays, as a test beside the sweep, whose seeds keep their scenarios. The first `stalled-finality`, as `chain/stalled-finality-restarts` |
| `a5af57e`, `3c528b3` | The cap on requests of a peer without heartbeats. Two tests of blame, which pass without the added demands |
| `e287733` | 23 scenario files, of which `load/throttled-third` is an expected failure. `successive-neighbors` and `sentries/busiest-faulty` have six blocks again, and `restarts-near-completion` has 1,000 nodes |
| `e287733` | The nine blocks of `uneven-links`, as `load/uneven-links-rotations`. All four of 60 MiB were late, at 1,545 to 1,751 ms. [Late blocks](../late-blocks.md) has the cause of the 1,545; the one node at 1,751 was not traced |
| `913aac3` | The old `mesh` case 6 of the corpus, as `mesh/busiest-faulty` |

`f80db38` had only removed an added demand, and the limit of 64 disk reads equals the old constant. Nine more scenarios pass, and stay out of CI for their cost:
`soak`, `wrong-uplink`, `sim-private-producer-rotation`, `lost-region`, `reference-small-witnesses`, `faulty-sentries-near-the-producer`, `sim-uneven-links`, `sim-mixed-adversaries` and `sim-adversaries-at-rotation`. `thousand-processes` passes in the simulator too.

## Replaced, because the old test is wrong for this core

| Old test | Why | Now |
|---|---|---|
| A flooder gets no chunk for 400 ms | It is served from idle uplinks | The same 400 ms for honest nodes; no push or scatter to it; at most one copy; at most 20 ms of delay on a shared uplink |
| A repeated parked request is no flood | The node blames the reply to an injected request | It repeats a request of its own, with the same limit |
| 1,000 tiny padding frames are useless | The control budget pays first | The same exact count beyond that budget |
| One unrequested sync reply makes a flooder | Only a spent budget does | Left as ported |
| Two restarted nodes serve a stored body without any ready peer | They must wait, or a restored node could change sides | The same with a ready peer that sends no chunks, and without forced readiness |
| A wiped node keeps its side of an equivocation | P1 makes it report `equivocated` | It must also deliver its old side after a pin |
| The corpus takes all of a producer's peers (`mesh` case 2) | The checker rejects a run in which no node is due | With 40 nodes, that is the only violation, and every node reads every block |
| The netns test counts the reads of a block | The producer's audit reads it again. The test failed, unnoticed | It counts validators' reads, and CI runs it as root |

## Margins that no document promises

These stay out, like the [dropped limits](../dropped-limits.md) and the single path of the [forgotten tests](../forgotten-tests.md).
The four sentry limits of `508639f` were 800 ms, 1.2 copies uploaded, 1.02 downloaded and 800 ms. The core takes 868, 1.31, 1.026 and 875.
The harness allows three timeouts at one instant, not one. A node without headers may briefly report a distant height as its tip.
