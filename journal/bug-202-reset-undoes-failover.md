# Bug 202: after a reset, a standby that missed a failover undoes it on its sentry

**Found by** a language model testing the fix of [bug 188](bug-188-abandoned-state-outlives-reset.md), in one run. No release had it.

**Symptom.** A standby was down during a failover. All nodes were reset, and it started last. The sentry went back to the replaced
producer, so publishes returned 200 and reached nobody. It does not happen if the validators resend the schedule, as the manual requires.

**Cause.** A reset gives both schedules version 0, and the one that arrives last prevails.

**Open.** No fix was built. Reset turns could keep their order among themselves. The fix of bug 188 stays, because resending did not cure that bug.

**Test.** The expected failure `standby_that_missed_a_failover_does_not_undo_it_after_a_reset` in `crates/relay/tests/node/rollbacks.rs`.
