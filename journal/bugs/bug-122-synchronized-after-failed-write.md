# Bug 122: `synchronize_state` succeeds after a failed write

**Found by** a language model testing the fixes to the client. No release had it.

**Symptom.** With a full disk, three updates got 507 and `synchronize_state` then succeeded. The validator exited, and a restart of the
relay lost all three.

**Cause.** The fix of bug 55 counted an update that got 507 as sent, so that it blocks no read, and forgot the refusal.

**Fix.** The refusal is kept, and `synchronize_state` sends such an update again.

**Cost.** None.

**Tests.** `state_is_not_synchronized_until_the_relay_has_written_it` in `crates/relay/tests/node/session_faults.rs`.
