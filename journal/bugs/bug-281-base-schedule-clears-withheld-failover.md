# Bug 281: An extension of the base schedule cleared a withheld failover

**Found by** a language model testing the fixes of bugs 235 and 245, which caused it. No release had it.

**Symptom.** A standby that was reset late took over, and the validator's first call was its usual extension of version 1. `synchronize_state` succeeded,
and the replaced key signed in the failover's turn.

**Cause.** A schedule of any version counted as the validator's decision on a withheld turn, although no call had reported that turn.

**Fix.** A withheld turn is settled by a schedule with at least its version, or by one whose call follows a call that returned `schedule_withheld`.
The session's own retries do not count.

**Cost.** If the failover was abandoned, the validator gets the error once although it has already sent the new branch's schedule, and must send it again.
The session cannot tell that call from a routine one.

**Tests.** `check_both_branches` in `crates/relay/tests/node/session_resets.rs` sends the base schedule first, and expects the publish to be refused, for each history of the primary.

**Since replaced.** An [epoch](../client-session.md) took the place of this fix, and `session_rollbacks.rs` that of its tests.
