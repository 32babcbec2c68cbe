# Bug 135: a relay that lacks an old turn passes on no witness of it

**Found by** a language model testing the fixes to the commitment store. It is a remainder of bug 6.

**Symptom.** A sentry had a new disk, and its own validator sent only the unfinalized turns. An untrusted private peer's read of an older
block stayed `unavailable`.

**Cause.** A node admits only commitments of the scheduled producer, and only a validator or a trusted peer may say who that is.

**Open.** No fix was built. Taking the turn from the reader would let any private peer have its own bytes relayed. `Session` and the manual
could resend three days of final turns after a restart. Sending the old turn to the relay cures it.

**Tests.** The expected failure `old_witness_passes_a_node_that_was_never_given_its_turn` in `crates/protocol/tests/rules/old_blocks.rs`.
