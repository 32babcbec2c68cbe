# Bug 287: after a rollback, publishes fail although the schedule was sent again

- **Found by:** a language model testing the Rust client.
- **How it showed:** a `Session`'s `put_schedule` with a failover, or an unchanged repeat of a confirmed one, fails while its only relay
  is down. A `finality reset` then abandons that failover. `put_schedule` with the new schedule succeeds, but each publish waits for its
  whole timeout and fails with `schedule_withheld`, until the schedule is sent a second time. Nothing wrong is signed. This is a
  regression against `71ae4ab`; the client of `18cacbe` signs with the abandoned key.
- **Cause:** `WithheldTurns::record_schedule` lets a lower version replace a withheld turn only after a call has returned the error.
  Bug 281 records that cost, but it needs no standby. A repeat also discards `is_confirmed` in `ValidatorState::add_update`.
- **Fix:** A rollback is one `put_chain` with a higher epoch, which also discards the undelivered updates
  ([the session](../client-session.md)).
- **Test:** `one_view_after_a_rollback_replaces_an_undelivered_branch`, which covers the repeat too, in `crates/relay/tests/node/session_rollbacks.rs`.
