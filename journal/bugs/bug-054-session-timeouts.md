# Bug 54: `Session` exceeded its timeout, and failed with an unlimited one

Found by a language model testing the clients.

**Symptom.** At a paused relay, calls with a `timeout` of 1 s took 30 s. `Duration::MAX` got 400.

**Cause.** The timeout was checked only between attempts, and `timeout_ms` was formatted from 128 bits.

**Fix.** One timer covers the whole call. It runs 0.5 s longer than `timeout`, so that the relay's own answer, which names the missing
input, still arrives. `timeout_ms` saturates.

**Cost.** `timeout` now includes the transfer, so a very short one can end a transfer that used to finish.

**Tests.** `calls_end_at_their_timeout_if_the_relay_is_silent` and `accepts_an_unlimited_timeout` in
`crates/relay/tests/node/session_faults.rs`.
