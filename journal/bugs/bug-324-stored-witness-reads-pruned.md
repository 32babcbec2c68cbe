# Bug 324: a stored witness reads `pruned` after a restart

**Found by** a language model that wrote none of the code, testing stored data.

**Symptom.** An imported or backfilled final witness was `pruned` after each restart. An archive also answered `pruned` for a block that it fetched
moments later.

**Cause.** A recalled commitment is hidden from the validator until it is requested, and that mark was only in memory.

**Fix.** An archive hides none, and another relay none whose body it had at its start. An archive answers `awaiting_commitment` for a final block with
a header, or at a height that it has yet to survey.

**Cost.** At an archive, a read of a final header that nobody has signed waits for its timeout.

**Test.** `final_witness_that_a_range_has_stored_stays_readable_after_a_restart` and `final_block_that_an_archive_has_yet_to_learn_of_is_not_pruned`
in `crates/protocol/tests/rules/archives.rs`.
