# Bug 530: a relay that is no archive refuses new turns, or loses old ones

**Found by** a language model, reviewing its own fix of [bug 322](bug-322-archive-loses-turns.md).

**Symptom.** With commitments in 65,536 final turns, a relay refused every further turn. A rollback that omitted old turns made their stored witnesses unreadable.

**Cause.** Only an archive kept final turns outside its view.

**Fix.** Every relay does. One that is no archive removes them where it would have removed them from the view: below its tombstones and its oldest commitment. A rollback writes only the turns that it omits.

**Cost.** One row for each such turn, which 0.5.0 refuses.

**Test.** `node_keeps_the_final_turns_of_its_commitments_beyond_a_full_schedule_and_a_rollback` in `crates/commitment-store/tests/rules/retention.rs`.
