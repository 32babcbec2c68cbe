# Bug 101: Errors that a peer can resolve were called not retryable

Found by a language model that checked every error code.

**Symptom.** `no_roster`, `not_equivocated`, `not_scheduled` for another producer's turn, a ninth pending roster, and a verdict that blames
nobody had `retryable: false`. Each can succeed later, with no other call by that client.

**Cause.** Every status below 500 was final by default.

**Fix.** They are retryable. `header_mismatch`, `descheduled` and `equivocated` stay final: they need a header, a schedule or a pin from the
validator, which must not wait for itself. The manual now defines the flag that way.

**Cost.** `Session::publish_witness` at a relay that is not scheduled fails only at its timeout.

**Test.** `error_that_a_peer_can_resolve_is_retryable` in `crates/relay/tests/node/requests.rs`.
