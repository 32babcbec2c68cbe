# Bug 93: the schedule fills after 65,536 turns

**Found by** two language models, testing the API and operators' procedures.

**Symptom.** After 137 days, a sentry without finality refused every schedule, and its validator got no more blocks. One old body had the
same effect at a node with finality.

**Cause.** Only turns below both finality and the lowest commitment were removed.

**Fix.** At the limit, the oldest turns are removed that have no commitment and lie below finality or far below a later commitment.

**Cost.** None.

**Tests.** `full_schedule_drops_its_oldest_turns_without_commitments` in `crates/commitment-store/tests/rules/retention.rs`.
