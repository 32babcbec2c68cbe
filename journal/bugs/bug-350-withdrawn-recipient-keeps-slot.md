# Bug 350: a recipient that withdraws keeps its slot

**Found by** a language model that reviewed release 0.5.0, by reading.

**Symptom.** A recipient that sent `Withdraw` and then nothing got no more chunks, but was not replaced, and did not count toward the dials after a mass failure.

**Cause.** `Withdraw` removes the exchange, and `Recipients::update_members` skipped a member without one.

**Fix.** Such a recipient has failed.

**Cost.** An honest node that evicts the transfer is drawn last for 30 s.

**Test.** `recipients_that_withdraw_are_replaced_and_count_toward_a_dial` in `crates/transfer/src/scatter/tests.rs`.
