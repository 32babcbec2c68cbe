# Bug 235: A `Session` ignored the reset of a standby

**Found by** a language model reviewing the fix of bug 211.

**Symptom.** When a reset standby took over the API address, the session sent it the abandoned failover and headers.

**Cause.** The session applied a reset only if the relay had the identity of the previous instance.

**Failed attempts.** Two versions guessed from the primary's history whether the standby's reset was a new rollback: from its start time and
reset heights, and then also from its last confirmation. Each guess was wrong in some order of events, and the first caused
[bug 245](bug-245-late-standby-reset.md). No guess can be right: a second rollback and a late reset for the first give the session the same answers.

**Fix.** One rule, whatever the primary has reported. A reset withdraws what the validator said before it, above its height. That is safe on both
branches for finality, which the next call restores, and for headers, which a read restores. A turn loses its version. If the reset relay never got that turn
from the session, the session also remembers it as *withheld*. Where that relay has another producer, a publish and `synchronize_state` fail retryably with
`schedule_withheld` until the validator sends a schedule for those heights ([bug 281](bug-281-base-schedule-clears-withheld-failover.md) says which). So does a read whose header names the withheld producer, until that turn
itself is sent. The same now holds for an update that was still undelivered at the reset of the session's own relay.

What the validator says after a reset is delivered as it is, unless it only repeats a call to the former relay unchanged, as a loop does during a halt
(see [bug 280](bug-280-repeated-failover-dropped.md)).
A validator that goes on with the abandoned branch undoes the reset of its own relay too,
with any client, so it must have left that branch before the first reset.

**Cost.** A standby that is reset after a failover of the new branch, and lacks it, needs another `put_schedule`. So does a schedule that failed retryably before
the reset, if it changes a producer. The order of a call and a reset comes from the clocks of the validator and the relay.

**Tests.** `crates/relay/tests/node/session_resets.rs` takes each history of the primary to both branches: no reset, a reset to the same or another height,
an emptied directory, a restart, new state or repeated calls after the standby's reset, and no `started_at`, as in release `9b6254a`.

**Since replaced.** An [epoch](../client-session.md) took the place of this fix, and `session_rollbacks.rs` that of its tests.
