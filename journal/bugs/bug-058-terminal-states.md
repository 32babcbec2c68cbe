# Bug 58: `pruned` and `equivocated` end a read, yet the next one succeeds

**Found by** a language model that tried the known limits on real processes.

**Symptom.** A read at a final height got `pruned`, and itself started the download that served the next read. After a pin of a side that
the relay lacked, a read got `equivocated`.

**Cause.** The state ignored a commitment that was still on record, and an open pin.

**Fix.** `pruned` needs a final height without a commitment; one that is recalled for a peer does not count. With an open pin the state is
`awaiting_commitment`.

**Cost.** A read of a final witness that nobody holds waits for its timeout while the commitment is on record.

**Tests.** `final_block_is_not_pruned_while_its_witness_can_still_be_delivered` and `state_is_not_terminal_while_a_pinned_side_is_fetched`
in `crates/commitment-store/tests/rules/validator.rs`.
