# Bug 287: after a rollback, publishes fail although the schedule was sent again

- **Found by:** a language model testing the Rust client.
- **How it showed:** a `Session`'s `put_schedule` with a failover, or an unchanged repeat of a confirmed one, fails while its only relay
  is down. A `finality reset` then abandons that failover. `put_schedule` with the new schedule succeeds, but each publish waits for its
  whole timeout and fails with `schedule_withheld`, until the schedule is sent a second time. Nothing wrong is signed. This is a
  regression against `71ae4ab`; the client of `18cacbe` signs with the abandoned key.
- **Cause:** `WithheldTurns::record_schedule` lets a lower version replace a withheld turn only after a call has returned the error.
  Bug 281 records that cost, but it needs no standby. A repeat also discards `is_confirmed` in `ValidatorState::add_update`.
- **Fix:** open; there was no time for one. `docs/storage.md` names the second call.
- **Test:** `one_schedule_after_a_reset_replaces_an_undelivered_failover` in `crates/relay/tests/node/session_resets.rs`, an expected
  failure. It does not cover the repeat.
