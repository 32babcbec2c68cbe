# Bug 619: one distant node makes a slow majority late

**Found by** a language model that wrote none of the code, testing live delivery on real processes.

**Symptom.** Seven of eleven nodes have 100 Mbit/s, and one fast node is 220 ms away. The slow nodes take 1.5 to 1.8 s for 14 MiB instead of 1.38.

**Cause.** The fix of [bug 521](../scatter-recovery.md#a-roster-with-a-slow-majority) added the longest round trip to the median node's transfer time. It thus found that node late, and accelerated the scatter, whose pushes fill the slow uplinks.

**Fix.** It adds the median round trip. The slow nodes take at most 1.41 s (one machine).

**Cost (open).** The distant node takes 1.7 to 1.8 s again, as before the fix of bug 521. Turns in proportion to each uplink might serve both, and were not built.

**Tests.** `distant_node_does_not_make_a_slow_majority_late` in `tools/simulator/tests/promises/rates.rs`, and beside it the expected failure `distant_node_meets_the_deadline_beside_a_slow_majority`.
