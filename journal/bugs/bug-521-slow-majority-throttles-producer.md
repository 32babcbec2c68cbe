# Bug 521: a majority with slow uplinks throttles the fast nodes

**Found by** a language model that wrote none of the code, testing live delivery on real processes.

**Symptom.** Five of nine roster entries have 100 Mbit/s. The first witness of 30 MiB takes 2.7 s at the fast nodes, and each further one 0.7 s more, while the producer's uplink is 90% idle.

**Cause.** The scatter is paced to the roster's median `uplink_mbit`, and peers request nothing from an origin.

**Fix.** If the median node would miss the deadline at its own rate, the producer sends a copy in a quarter of the deadline, at most at the rate of the fastest other node. See [the options](../scatter-recovery.md#a-roster-with-a-slow-majority).

**Cost.** Nodes with slow downlinks, which are late either way, take up to 15% longer for one witness, and 30 to 50% if witnesses arrive faster than their links carry them. Where the median node is just on time, the fast ones still finish with it.

**Test.** `fast_nodes_meet_the_deadline_beside_a_majority_with_slow_uplinks` in `tools/simulator/tests/promises/rates.rs`: 2,736 ms before (simulated).
