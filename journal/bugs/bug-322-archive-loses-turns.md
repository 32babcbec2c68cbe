# Bug 322: an archive loses old turns, or refuses new ones

**Found by** a language model that wrote none of the code, testing stored data.

**Symptom.** A rollback made every witness over three days old `pruned`. After 65,536 turns, `PUT /v1/chain` got 400 for ever. A new archive dropped
old turns as they arrived, so no old backup could be imported.

**Cause.** All turns were in the view, which has a limit, and which a higher epoch replaces.

**Fix.** Turns that leave an archive's view get records of their own. An archive also admits a final commitment where its tombstones have expired.
[Design](../archive-survey.md).

**Cost.** One row for each turn. `GET /v1/chain` does not list them. 0.5.0 refuses such a store.

**Test.** `archive_serves_its_oldest_block_after_any_number_of_turns_a_rollback_and_a_restart` and
`archive_imports_a_block_whose_tombstones_have_expired` in `crates/protocol/tests/rules/archives.rs`.
