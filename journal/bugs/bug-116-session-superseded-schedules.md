# Bug 116: `Session` resent every superseded schedule

Found by a language model testing the API and the clients.

**Symptom.** A validator sent the next three days of turns at each turn. After three days its session held 196 MiB, and the first read after a
restart of the relay took 6.6 s.

**Cause.** An update was kept whole until its last turn was final.

**Fix.** A confirmed update removes its heights from the earlier ones with at most its version. That does not help a validator that sends
each turn once, with a new version. So the session also reads a restarted relay's schedule, and skips the confirmed updates that it covers.

**Cost.** One more request after a restart. A relay with an empty disk still gets one request per remaining update.

**Tests.** `keeps_each_height_of_overlapping_confirmed_schedules_once` in `crates/client/src/validator_state.rs`;
`resends_no_schedule_that_a_restarted_relay_has_stored` in `crates/relay/tests/node/session_faults.rs`.
