# Bug 196: A key with an incomplete record signed a passed block again

**Found by** a language model testing the fix of [bug 15](bug-015-signing-record-tied-to-path.md).

**How it showed.** The key had lost its record, its block 10 was known, the only holder of block 11 was down, and header 12 was posted.
Other bytes for block 11 got 200 if header 11 was not posted yet, or if the separate signer paused for 1.5 s.

**Cause.** The check required the block's own header. It also took a failed query to the signer as proof that the record has a block.

**Fix.** A higher header suffices (`has_chain_passed`). The query has the timeouts of a signature, and its failure is 503 `signer_unavailable`.

**Limits.** A block that replaces another at its height counts as the tip until its own header and then a higher one arrive.
A repeated publish of the nearest known block adds it to the new record, which then looks complete. Both belong to bug 15.

**Tests.** In `crates/relay/tests/node/signing_records.rs`: `an_incomplete_record_refuses_a_passed_block_before_and_after_its_header` and
`an_incomplete_record_refuses_a_passed_block_although_its_signer_is_slow`.
