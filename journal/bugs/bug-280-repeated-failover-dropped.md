# Bug 280: A `Session` dropped a failover that the validator repeated after a reset

**Found by** a language model testing the fixes of bugs 235 and 245, which caused it. No release had it.

**Symptom.** The validator sent its base schedule and a failover again between `finality reset` and the start of its relay. `synchronize_state` succeeded,
the relay lacked the failover, and the replaced key signed.

**Cause.** An unchanged repeat kept the time of its first call, so the failover counted as earlier than the reset. The base schedule, which the session had
trimmed, counted as new and overrode it. New finality from that interval was discarded too.

**Fix.** At the session's own relay, a schedule counts from its latest call, and new finality is delivered. At a standby, the repeat was addressed to a relay that
may have been on the abandoned branch, so it is withheld, and [bug 281](bug-281-base-schedule-clears-withheld-failover.md) keeps that an error.
An unchanged repeat of a header or of finality is still withdrawn: a read or the next finality restores it.

**Test.** `delivers_the_calls_between_the_reset_and_the_start_of_the_relay` in `crates/relay/tests/node/session_resets.rs`.

**Since replaced.** An [epoch](../client-session.md) took the place of this fix, and `session_rollbacks.rs` that of its tests.
