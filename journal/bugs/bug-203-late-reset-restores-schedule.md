# Bug 203: a standby that was reset last restored the abandoned schedule on its sentry

**Found by** a language model testing the fix of [bug 188](bug-188-abandoned-state-outlives-reset.md). No release had it.

**Symptom.** A sentry already had the schedule of the new branch when its second trusted peer was reset. It went back to the former
producer, so publishes returned 200 and reached nobody.

**Cause.** The fall of a trusted peer's finality gave version 0 to all later turns, whoever had sent them.

**Fix.** Only versions up to the highest one that this peer has sent are reset. Had the new branch used such a version, that peer's turns
would have prevailed or conflicted before its reset, which the sentry warns about.

**Cost.** One number in memory for each trusted peer.

**Test.** `standby_that_is_reset_last_does_not_restore_the_abandoned_schedule` in `crates/relay/tests/node/rollbacks.rs`.
