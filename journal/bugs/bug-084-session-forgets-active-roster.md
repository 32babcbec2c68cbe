# Bug 84: `Session` forgot the active roster when it sent a pending one

Found by a language model testing the API and the clients.

**Symptom.** An empty relay got only the pending roster, applied it at once, and had no peer.

**Cause.** The session kept one roster.

**Fix.** It keeps the latest 16, more than a relay does, and sends them in the order of the calls.

**Cost.** Up to 15 more requests after a restart.

**Test.** `restores_the_active_roster_beside_a_pending_one` in `crates/relay/tests/node/session_faults.rs`.
