# Bug 181: the digest of a removed commitment outlived a reset

**Found by** a language model testing the operator's procedures on real processes.

**Symptom.** After a reset of 2,000 heights, a repeated announcement was dropped until its header. Once final again, the block was `pruned`
although the node held it.

**Cause.** Every key with a digest counted as expired from a full store, or as recalled for peers.

**Fix.** The same commitment is readmitted at once unless the store is over half full. Finality removes the digest of a choice that is on record.

**Cost.** None.

**Test.** `commitment_that_returns_after_a_reset_is_like_any_other` in `crates/commitment-store/tests/rules/retention.rs`.
