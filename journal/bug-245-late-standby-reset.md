# Bug 245: A `Session` revoked the new branch's failover at a standby that was reset late

**Found by** a language model testing the fix of [bug 235](bug-235-reset-of-a-standby.md), which caused it.

**Symptom.** After one rollback to height 10, the primary got an empty directory or a reset to 9, and the standby a later reset to 10.
When the standby took over the API address, a session that was created after the rollback sent its failover with version 0.
Reads of that turn got `header_mismatch` until the validator repeated `put_schedule`.

**Cause.** The session took another relay's later reset for a new rollback unless an instance had reported exactly that height.

**Fix.** It ignores another relay's reset if an instance has confirmed a new header, schedule or finality since: the validator kept using
the primary, so the standby was only reset late.

**Cost.** The comparison uses the clocks of the validator and the standby. A standby's reset for a new rollback is ignored, as before
the fix of bug 235, if the validator still sends new state to the primary after it.

**Open.** The bug remains if the standby is reset after the last such confirmation, for example once the primary has failed. The session
then sees the same as in bug 235, because a rollback has no ID that relays share. That fix stays, because the old bug was worse: the session
sent the abandoned finality and failover, which takes another reset to undo, whereas a repeated `put_schedule` ends this one.
`ignores_a_late_standby_reset_after_the_last_call_to_a_primary_with_another_height` is the expected failure.

**Test.** `ignores_a_standby_reset_after_which_the_primary_confirmed_new_state` in `crates/relay/tests/node/session_faults.rs`.
