# Bug 382: A replaced update was confirmed although the relay had refused it

**Found by** a language model that wrote none of the code, testing the clients on real processes.

**Symptom.** With a full disk, a verdict, finality or roster succeeded if another thread replaced it meanwhile. After a SIGKILL the relay lacked it. Rust also lost a pending finality after 16 lower ones.

**Cause.** A replaced entry counted as obsolete, and its replacement had no refusal until it was sent.

**Fix.** A call returns the answer to its update's replacement, which counts as refused until it is sent. A finality succeeds only when the current process has stored that height or a higher one. Rust drops a finality only for one that is at least as high.

**Cost.** None.

**Test.** `test_replaced_update_is_not_confirmed_after_a_507` and `test_lower_finalities_from_an_outage_displace_no_higher_one` in `tests/test_conformance.py`.
