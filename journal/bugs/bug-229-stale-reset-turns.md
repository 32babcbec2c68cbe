# Bug 229: the reset turns of a completed rollback changed a sentry's schedule

**Found by** a language model testing the fix of [bug 202](bug-202-reset-undoes-failover.md) on real processes. No release had that fix.

**Symptom.** The new branch repeated the abandoned failover, and its primary stopped. The reconnect of a standby then undid that failover on
their sentry. Separately, a second rollback gave the sentry the producer of the first abandoned branch.

**Cause.** A peer sends its reset turns on each connection. The sentry forgot a peer's turns at its disconnect, and compared the former versions
of different rollbacks.

**Fix.** A sentry stores each trusted peer's reset turns, and those among them that the peer has been given again. Another peer's copy does not
revoke the latter; that peer's next reset or the sentry's own does. A reset turn that its peer has replaced no longer counts.

**Cost.** Two lists for each trusted peer in the stored schedule, after a rollback only.

**Open in 0.4.0.** A failover of the first abandoned branch that only the sentry had returns in a second rollback, if the sentry is reset after all of its
trusted peers. It ends when a validator sends its schedule, as the manual requires. This was reproduced in the protocol harness, not on real processes.
The sentry's own reset turn has the highest former version, and nothing says which rollback it belongs to. A fix needs an identifier of the rollback that all nodes share.

**Failed attempts.** The sentry dropped its own reset turn when a peer revoked the turn that had replaced it: first always, then only if that peer had been reset
before. The expected failure passed both times. But a sentry that is reset first in the second rollback gets the same frames, and the second version, the narrower one,
made it lose that branch's failover, which must [survive](bug-202-reset-undoes-failover.md). `sentry_that_is_reset_first_keeps_a_failover_that_no_trusted_peer_had` shows that.

**Final fix.** The [epoch](../chain-view.md) is that identifier. A higher one replaces all turns, so no reset turns exist.

**Tests.** `reconnect_of_a_standby_keeps_a_failover_that_the_new_branch_has_repeated`, `second_rollback_restores_no_failover_of_either_abandoned_branch`, which
includes the former expected failure, and `sentry_keeps_a_failover_of_the_new_epoch_that_no_trusted_peer_has` in `crates/protocol/tests/rules/rollbacks.rs`.
