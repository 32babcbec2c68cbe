# Bug 398: a restart during a recovery deleted confirmed roots and pins

**Found by** a language model that wrote none of the code, attacking the fix of [bug 473](bug-473-outdated-pin-in-restored-store.md) on real processes. No release has it.

**Symptom.** A wiped relay confirmed a header's root, and restarted before catch-up had ended. After a further restart it delivered bytes with another root.

**Cause.** Every start with `DataLost` removed the pins and open roots without a choice, and that record stays until catch-up ends.

**Fix.** The commit that removes them replaces `DataLost` by `Recovering`, with which a start removes none. Both have one key, so a copy of a recovering store is `DataLost` again.

**Cost.** 0.5.0 cannot open a store until its recovery has ended.

**Test.** `root_that_is_posted_after_a_loss_survives_restarts_during_the_recovery` in `crates/commitment-store/tests/rules/header_roots.rs`.
