# Bug 110: a shared sentry silently drops one validator's failover

**Found by** a language model testing operators' procedures.

**Symptom.** Two trusted validators numbered their schedules independently. The failover of the one with lower numbers had no effect at the
sentry, and nothing said so.

**Cause.** The sentry discarded the list of turns that had prevailed.

**Fix.** Two trusted parties name different producers, and only the versions order them, so the sentry cannot know that the lower one is
newer. It still refuses that schedule, and `status` now names the peer, the height and both versions.

**Options.** Letting the latest arrival win would let a validator that returns with an old schedule undo a failover.

**Cost.** Validators that share a sentry need common version numbers.

**Tests.** `sentry_reports_a_trusted_schedule_that_a_higher_version_overrides` in `crates/protocol/tests/rules/old_blocks.rs`.
