# Bug 282: A `Session`'s version-0 turns could replace those of a reset standby

**Found by** a language model testing the fixes of bugs 235 and 245, as a suspicion from reading the code. No release had it.

**Symptom.** If a withheld failover reached beyond the standby's schedule, it replaced the standby's turns, and no call reported `schedule_withheld`.

**Cause.** The session skipped its version-0 schedule only if the relay had every height of it. Version 0 replaces a turn that a reset has revoked.
A conflict with any other turn would have made the relay refuse the whole update, and the session discard it.

**Fix.** The session sends only the heights that the relay lacks.

**Test.** `sends_a_reset_standby_only_the_turns_that_it_lacks` in `crates/relay/tests/node/session_resets.rs`.

**Since replaced.** An [epoch](../client-session.md) took the place of this fix, and `session_rollbacks.rs` that of its tests.
