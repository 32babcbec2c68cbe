# Bug 130: an open pin delivers a witness after `pruned`

**Found by** a language model testing the fixes to the commitment store. No release had it.

**Symptom.** A validator pinned a side that its relay lacked, and finalized. A read got `pruned`, and a later one the bytes.

**Cause.** The comparison of final heights, added for bug 60, supplied the side, and an open pin took it at any height.

**Fix.** A pinned side that arrives after finality counts as recalled: it serves only peers.

**Cost.** None.

**Tests.** `pinned_side_that_arrives_after_finality_is_not_delivered` in `crates/commitment-store/tests/rules/validator.rs`.
