# Bug 178: a verdict was refused for good after a disk loss and a failover

**Found by** a language model testing recorded histories on real processes.

**Symptom.** A verdict with `witness_root` got a final 409, although both peers had the commitment.

**Cause.** Catch-up returns no commitment of a descheduled signer. A verdict also ignored the other side of a proof once one side was pinned.

**Fix.** If the header names a descheduled signer at an open height, the verdict starts a lookup and is retryable. The result stays for 60 s, for
verdicts only. A root may name either side of a proof.

**Cost.** The first attempt fails, and the validator must have sent the original header again.

**Tests.** `verdict_with_a_root_is_recorded_after_a_disk_loss_and_a_failover` and
`verdict_on_the_side_that_was_read_before_a_disk_loss_is_recorded_after_a_pin_of_the_other` in `crates/commitment-store/tests/rules/verdicts.rs`.
