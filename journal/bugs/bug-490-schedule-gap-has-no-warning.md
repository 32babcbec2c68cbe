# Bug 490: a gap in the schedule has no warning

**Found by** a language model that wrote none of the code, testing the operator's tools.

**Symptom.** A relay that had missed one schedule update delivered and forwarded nothing at those heights, without a warning or a schedule alert. The manual's rollback left such a gap.

**Cause.** The warning and the metric used only the schedule's highest height. `chain show` prints the merged schedule, so removing a failover from it does not restore the replaced turn.

**Fix.** `status` names the first gap above the tip, and the metric `schedule_last_height` ends before it. The manual gives a failover's heights to their original producer.
Searching from finality was rejected: a relay that gets no finality would warn for ever of a gap that the chain has passed.

**Cost.** One pass over the future turns for each status, and two for each scrape; not timed. Readiness is unchanged, as at the end of a schedule.

**Test.** `warns_of_a_schedule_gap_until_it_is_filled_or_passed` in `crates/relay/tests/node/warnings.rs`.
