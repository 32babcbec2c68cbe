# Bug 326: an archive without its store cannot recover old commitments

**Found by** a language model that wrote none of the code, testing stored data.

**Symptom.** It served none of its files over 65,536 heights back, although its peer had their tombstones.

**Cause.** Catch-up stopped at that height, and a lookup uses a tombstone only to dispute.

**Fix.** The survey reaches down to the oldest file, and covers the peers' tombstones and another archive's commitments.

**Cost.** That of [bug 320](bug-320-archive-skips-final-blocks.md).

**Test.** `archive_restores_commitments_of_any_age_from_another_archive` in `crates/protocol/tests/rules/archives.rs`.
