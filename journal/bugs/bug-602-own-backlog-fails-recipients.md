# Bug 602: a producer takes the backlog in its own host for failed recipients

**Found by** traces of slow producers, and of producers with steal time.

**Symptom.** The producer replaces healthy near recipients with distant ones, and dials for nothing. It also receives twice the frames that it needs (simulated).

**Cause.** Its queue lengthens every round trip of TCP, so a chunk waits several times that queue for a small congestion window. The timeout allowed for it one and a half times.

**Fix.** The timeout of a recipient that is not silent includes twice more. Near recipients offer a third as often while the producer's frames arrive late. See [the measurements](../scatter-recovery.md#a-producer-without-cpu-time).

**Cost.** Such a producer replaces a recipient that drops its chunks later, by twice its own queue.

**Tests.** `backlog_of_the_origin_fails_no_recipient` in `crates/transfer/src/scatter/tests.rs`, and `producer_with_a_backlog_gets_fewer_offers` in `tools/simulator/tests/promises/producers.rs`.
