# Bug 645: a starved node resumes its uploads after one good moment

**Found by** the runs on 500 hosts, and socket samples on 100.

**Symptom.** Hosts with over 50% steal time uploaded up to half a copy, mostly in the first part of a block, and were its last nodes.

**Cause.** The state ended as soon as the node was level with its neighbors, which shedding its uploads had caused. A new lag shows only after the next block's pushes have arrived.
Each change of the state also sent a heartbeat to every neighbor.

**Fix.** A lag counts for eight deadlines while the timers stay late and under a quarter of the neighbors are starved ([the measurements](../fewer-offers.md#starved-nodes)).

**Cost.** Its neighbors upload that much more: about 2 ms for a healthy node, simulated. A host that has recovered sheds its uploads for about one more block.

**Test.** `earlier_lag_counts_while_timers_stay_late_and_few_neighbors_are_starved` in `crates/transfer/src/starvation.rs`.
