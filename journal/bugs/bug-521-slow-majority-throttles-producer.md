# Bug 521: a majority with slow uplinks throttles the fast nodes (open)

**Found by** a language model that wrote none of the code, testing live delivery on real processes.

**Symptom.** Five of nine roster entries have 100 Mbit/s. The first witness of 30 MiB takes 2.7 s at the fast nodes, and each further one 0.7 s more, while the producer's uplink is 90% idle.

**Cause.** The scatter is paced to the roster's median `uplink_mbit`, and peers request nothing from an origin.

**Fix.** None yet. Untried: pace it to the sum that its recipients can forward.

**Test.** The expected failure `fast_nodes_meet_the_deadline_beside_a_majority_with_slow_uplinks` in `tools/simulator/tests/promises/rates.rs`: 2,736 ms, with a bound of 3,200, against 484 with three slow nodes (simulated).
