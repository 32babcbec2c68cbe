# Bug 228: the outer of two chained sentries kept an abandoned failover

**Found by** a language model testing the fix of [bug 202](bug-202-reset-undoes-failover.md) on real processes. No release had that fix.

**Symptom.** All nodes were reset, the standby last. The outer sentry kept the abandoned producer, so a publish got 200 and the read 404.

**Cause.** The inner sentry took the failover from the standby, and passed it on. The standby's reset revoked it there, but the inner sentry's
list of reset turns had it already, and only a change of that list was sent.

**Fix.** A node sends its reset turns again whenever the version of a height falls.

**Test.** `outer_sentry_drops_the_failover_of_a_standby_that_is_reset_last` in `crates/protocol/tests/rules/rollbacks.rs`.
