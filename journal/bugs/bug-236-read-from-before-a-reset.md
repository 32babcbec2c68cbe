# Bug 236: A read from before a reset sent its abandoned header again

**Found by** a language model testing the fix of bug 211.

**Symptom.** A validator waited for block 21 while its relay was reset to 10. Afterwards the relay's tip was 21, and a roster for height 15
was active.

**Cause.** Each retry of `Session::wait_for_witness` counted as a new read, which shows that the validator still needs the block.

**Fix.** Only the call's first attempt that reaches the relay sends the header again. A call that was already waiting ends at once, with a
retryable error that names the reset.

**Rejected.** Letting that call wait without its header: a block of the new branch would wait until its timeout.

**Cost.** A read of the new branch that spans a reset must be repeated. A validator that reads an abandoned block again, or starts that
read while the relay is stopped, still sends its header.

**Test.** `ends_a_read_that_preceded_a_reset_without_resending_its_header` in `crates/relay/tests/node/session_faults.rs`.

**Since replaced.** An [epoch](../client-session.md) took the place of this fix, and `session_rollbacks.rs` that of its tests.
