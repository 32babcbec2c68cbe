# Bug 286: after `schedule_withheld`, the base schedule lets the replaced key sign

- **Found by:** a language model testing the Rust client.
- **How it showed:** a standby with both keys is reset late and takes over. One clone of a `Session` has a publish in progress.
  Another gets `schedule_withheld`, and sends the base schedule and then the failover. The replaced key signed in 8 of 8 runs with
  100 ms between the two calls, 1 of 8 with 20 ms, and 0 of 20 without a pause. It signed in 6 of 6 if a third clone extended the base
  schedule in between, and in 0 of 23 with the failover first. This is a variant of bug 281, and a regression against the client of
  `18cacbe` (0 of 6). `71ae4ab` fails too.
- **Cause:** after one error to any clone, `WithheldTurns::record_schedule` lets any lower version replace the withheld turn, and the
  publish retries every 50 ms.
- **Fix:** A `Session` has one view, in which a lower version never replaces a failover, and a publish names that view's producer
  ([the session](../client-session.md)).
- **Test:** `replaced_key_does_not_sign_between_the_base_schedule_and_the_failover` in `crates/relay/tests/node/session_rollbacks.rs`.
