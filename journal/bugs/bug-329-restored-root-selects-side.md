# Bug 329: an outdated root in a restored store makes a second choice

**Found by** a language model that wrote none of the code, testing the core under load.

**Symptom.** A backup had a root that the validator had since corrected. The restored relay pinned it, and delivered the second witness.

**Cause.** A root needs no catch-up, also if it comes from a copy.

**Fix.** After a recognized loss, a stored root rejects other commitments, and selects none until it is posted again.

**Cost.** Such a block waits for catch-up, or for that post. After a further restart the root counts again.

**Test.** `root_in_a_copy_of_the_store_selects_no_side_until_it_is_posted_again` in `crates/commitment-store/tests/rules/header_roots.rs`.
