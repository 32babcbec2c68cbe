# Bug 321: an archive confirms a finality that it lacks, or never replies

**Found by** a language model that wrote none of the code, testing the core, and another testing stored data.

**Symptom.** `PUT /v1/finalized` returned 200 without a stored finality, or spun at half a core for a minute. Reads of old witnesses postponed
finality without end, and the archive could sign at a final height.

**Cause.** The deferred finality of [bug 320](bug-320-archive-skips-final-blocks.md).

**Fix.** It is deleted.

**Cost.** None.

**Test.** `archive_fetches_the_heights_that_became_final_while_it_was_disconnected` in `crates/protocol/tests/rules/history.rs`.
