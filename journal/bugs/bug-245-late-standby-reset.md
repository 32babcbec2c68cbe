# Bug 245: A `Session` revoked the new branch's failover at a standby that was reset late

**Found by** a language model testing the first fix of [bug 235](bug-235-reset-of-a-standby.md), which caused it.

**Symptom.** After one rollback to height 10, the primary got an empty directory or a reset to 9, and the standby a later reset to 10.
When the standby took over the API address, a session that was created after the rollback sent its failover with version 0.
`synchronize_state` succeeded, and reads of that turn got `header_mismatch`, which is not retryable.

**Cause.** The session took another relay's later reset for a new rollback unless an instance had reported exactly that height.

**Failed attempt.** Ignoring a reset after which the primary had confirmed anything left the bug if the primary had failed before that reset,
and brought back a variant of bug 235.

**Fix.** The rule of bug 235. A failover that the validator sent after the reset is delivered. For an earlier one the session cannot know the branch,
so it refuses retryably and asks for the schedule.

**Tests.** In `crates/relay/tests/node/session_resets.rs`: `delivers_what_the_validator_sent_after_the_reset_of_a_standby`,
`withholds_a_failover_of_a_primary_that_was_emptied` and `withholds_a_failover_of_a_primary_that_was_reset_to_another_height`.

**Since replaced.** An [epoch](../client-session.md) took the place of this fix, and `session_rollbacks.rs` that of its tests.
