# Bug 366: finality pruned the pending correction of a verdict

**Found by** a language model that wrote none of the code, testing the clients on real processes.

**Symptom.** `invalid` was corrected to `valid` and finalized during a restart. `synchronize` succeeded, and the producer stayed blamed.

**Cause.** Finality waited only for `invalid` verdicts, and pruned all.

**Fix.** Finality prunes no verdict or header that the relay has yet to get.

**Cost.** None.

**Test.** `test_finality_keeps_the_pending_correction_of_a_verdict` in `tests/test_conformance.py`.
