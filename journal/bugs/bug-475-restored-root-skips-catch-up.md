# Bug 475: a root in a restored store released a witness before the current view

**Found by** a language model that wrote none of the code, as a lead from the code of restored roots. A rule test reproduced it.

**Symptom.** A relay with a restored store delivered a witness at once. After a failover that kept the block's hash, that was the replaced producer's.

**Cause.** Any root exempted a read from catch-up, which waits for the validator's view after a restore.

**Fix.** `get_header_root` omits a root from a copy until it is posted again. That root still rejects another witness.

**Cost.** After a restore, such a read waits for catch-up or for a new post of its root.

**Test.** `root_in_a_copy_of_the_store_releases_no_witness_before_the_current_view` in `crates/commitment-store/tests/rules/header_roots.rs`.
