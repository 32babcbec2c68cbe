# Bug 234: A second reset hid the first from a `Session`

**Found by** a language model testing the clients.

**Symptom.** After resets to 10 and then to 15, a running session sent the abandoned failover and headers of the heights 11 to 15 again.
Reads there got `header_mismatch`.

**Cause.** `last-reset` held only the latest reset.

**Fix.** It keeps every reset whose height is below that of all later ones, and `status` reports them as `earlier_resets`. The session
applies the lowest one since the start of the previous instance.

**Rejected.** Keeping only the lower height: a session that has applied the first reset would apply it again, to the new branch.

**Cost.** One more field in `status`.

**Test.** `applies_the_lowest_of_the_resets_since_the_previous_instance` in `crates/relay/tests/node/session_faults.rs`.

**Since replaced.** An [epoch](../client-session.md) took the place of this fix, and `session_rollbacks.rs` that of its tests.
