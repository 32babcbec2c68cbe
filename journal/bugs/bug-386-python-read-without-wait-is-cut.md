# Bug 386: A Python read without a wait was cut after 0.5 s

**Found by** a language model that wrote none of the code, testing the clients on real processes, from a changed test.

**Symptom.** With `timeout_s` of 0 or less, a witness that the relay had was returned only if its transfer took under 0.5 s. 0.5.0 returned it.

**Cause.** The deadline also applied inside the request. The test patched the margin.

**Fix.** Such a read has 10 s for its one attempt.

**Cost.** It takes those 10 s if the relay is paused.

**Test.** `test_any_timeout_reads_a_witness_that_the_relay_has` in `tests/test_python_client.py`, with responses that take 1 s.
