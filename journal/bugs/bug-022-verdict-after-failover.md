# Bug 22: after a failover, a verdict blames the successor or nobody

**Found by** two language models, testing commitments and recorded histories.

**Symptom.** A validator read one producer's witness, and reported `invalid` after a failover. The evidence named the successor if that had
signed the same block hash. Otherwise the call got 409.

**Cause.** A verdict named no root, and applied to the producer that was scheduled when it arrived.

**Fix.** A verdict may carry `witness_root`. Without it, it applies to the witness that this relay has delivered for the block, whatever the
schedule says now. If that could be either of two, a verdict that would change the evidence gets 409 `ambiguous_verdict`.

**Options.** Taking the latest read would need no error, but a repeated verdict on the first witness would then blame the successor.

**Cost.** A validator that has read two witnesses for one block must send the root.

**Tests.** `verdict_after_a_failover_blames_the_producer_whose_witness_was_read`,
`verdict_needs_the_root_if_two_witnesses_of_the_block_were_read` and `read_that_never_completed_is_no_subject_of_a_verdict` in
`crates/commitment-store/tests/rules/verdicts.rs`.
