# Bug 18: a node that had both sides accepted one when its schedule arrived

**Found by** a language model testing commitments on real processes.

**Symptom.** Both announcements and the proof preceded the turn. The read then returned a witness, not `equivocated`.

**Cause.** Held announcements were admitted one at a time, and the first was final. A proof that preceded the schedule was dropped.

**Fix.** Both sides of such a proof are held like announcements. When the schedule arrives, keys with two valid signatures are admitted
as proofs, before any single side.

**Cost.** None: only contested keys are verified a second time.

**Test.** `node_that_had_both_sides_before_its_schedule_accepts_neither` in `crates/commitment-store/tests/rules/lagging_peers.rs`.
