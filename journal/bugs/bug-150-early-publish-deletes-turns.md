# Bug 150: an early publish makes a full schedule drop future turns

**Found by** a language model testing the fixes to the commitment store. No release had it.

**Symptom.** With 65,536 future turns and one publish 100 turns ahead, the next update silently removed turns that were about to start.

**Cause.** The fix of bug 93 took every turn below a commitment for a past one.

**Fix.** Without finality, a turn counts as past only if 32,768 turns lie between it and a commitment.

**Cost.** A producer that signs two months ahead, at a relay that has four months of future turns, still has that effect.

**Tests.** `full_schedule_drops_its_oldest_turns_without_commitments` in `crates/commitment-store/tests/rules/retention.rs`.
