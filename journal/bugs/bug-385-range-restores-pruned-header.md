# Bug 385: A resumed range restored a header whose correction was final

**Found by** a language model that wrote none of the code, testing the clients on real processes, from the code.

**Symptom.** After a failover, its finality and a restart of the relay, a range posted the replaced header again, and never got that witness.

**Cause.** Finality pruned the corrected header, so the range took its own for new.

**Fix.** Finality keeps a header while an earlier range of its height is open.

**Cost.** None.

**Test.** `test_resumed_range_keeps_the_header_of_a_failover` in `tests/test_conformance.py`.
