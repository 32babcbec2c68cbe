# Bug 202: after a reset, a standby that missed a failover undoes it on its sentry

**Found by** a language model testing the fix of [bug 188](bug-188-abandoned-state-outlives-reset.md), in one run. No release had it.

**Symptom.** A standby was down during a failover. All nodes were reset, and it started last. The sentry went back to the replaced
producer, so publishes returned 200 and reached nobody. It does not happen if the validators resend the schedule, as the manual requires.

**Cause.** A reset gives both schedules version 0, and the one that arrives last prevails.

**Fix.** A schedule keeps the turns that a reset has revoked, with their former versions, and a trusted peer sends them to its sentry.
Where the sentry has the same turn, or only a reset one, the highest former version applies, with version 0. The sentry also keeps the current
turns of each connected trusted peer, and of its own validator, and applies them again after a revocation. So it needs no second reset
if it did not see a peer's finality fall, and a new schedule that an abandoned one had overridden takes effect without being sent again.

**Rejected.** If a sentry always kept its own reset turns, it would lose a failover that it had missed itself. Revoking every version up to
the peer's would let a standby's reconnect undo a failover of the new branch.

**Cost.** A list in the stored schedule, a trailing field of `ChainUpdate`, and at a sentry one copy of each trusted peer's turns in memory.
A sentry of the previous release gets only the turns with version 0. Former versions of two different rollbacks are compared as if they were of one.

**Tests.** `crates/protocol/tests/rules/rollbacks.rs` tries every order of resets.
`standby_that_missed_a_failover_does_not_undo_it_after_a_reset` in `crates/relay/tests/node/rollbacks.rs` uses real processes.
