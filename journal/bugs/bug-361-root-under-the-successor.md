# Bug 361: a read during a failover stored the replaced producer's root as the successor's

**Found by** a language model that wrote none of the code, testing the clients on real processes.

**Symptom.** The successor's witness was never readable again, also for a new session, and the successor's own publish was refused. After a failover's header in a range,
a read got a false `witness_conflict`.

**Cause.** All three sessions inferred a witness's producer from their own state, which could be ahead of the relay's or behind it.

**Fix.** The response names the producer in `Witness-Producer`, and the root is recorded under that key. If the session's header names another, the read is repeated. The
roots of an unknown producer, and their fallbacks, are gone.

**Cost.** None.

**Test.** `test_read_during_a_failover_records_no_root_for_the_successor` and `test_root_belongs_to_the_producer_that_the_relay_names` in `tests/test_conformance.py`.
