# Bug 101: Errors that a peer can resolve were called not retryable

Found by a language model that checked every error code.

**Symptom.** `no_roster`, `not_equivocated`, `not_scheduled` for another producer's turn, a ninth pending roster, and a verdict that blames
nobody had `retryable: false`. Each can succeed later, with no other call by that client.

**Cause.** Every status below 500 was final by default.

**Fix.** They are retryable. `header_mismatch`, `descheduled` and `equivocated` stay final: they need a header, a schedule or a pin from the
validator, which must not wait for itself. The manual now defines the flag that way.

**Cost.** `Session::publish_witness` at a relay that is not scheduled fails only at its timeout.

**Test.** `error_that_a_peer_can_resolve_is_retryable` in `crates/relay/tests/node/requests.rs`.

**Second fix.** "Can succeed with no other call by that client" was of no use to a client, whose schedules, headers and reads run concurrently: a read
failed for good when a failover's header overtook its schedule, while a publish at a relay without the key was retried until its timeout. The flag now says
whether the relay lacks something that can still arrive, or the request contradicts its keys, limits or records. One table in `api/error_cause.rs`
derives it from the cause, and `tests/test_openapi.py` compares that table with the manual. The cost is that `Session::wait_for_witness` for a block that a
failover has abandoned ends only at its timeout.
