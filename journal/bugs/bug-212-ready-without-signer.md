# Bug 212: `/readyz` was 200 at the next producer, although its signer was down

**Found by** a language model testing the API.

**Symptom.** With a stopped signer or an overwritten signing record, `/readyz` and the metric `ready` reported readiness, while each publish failed.

**Cause.** The fix of bug 170 considered only the replies of peers.

**Fix.** The next height's producer is not ready while that key's signer or signing record has an error. The code is `signer_unavailable`.
`waiting_for` stays null, because released clients refuse a new value there.

The same applies, with a warning, if the record has closed the next height, as after a rollback that missed the signer. A signer reports
that height in its reply to the relay's probe. A relay that knows neither a tip nor a finality does not know the next height, and is exempt.

**Cost.** That producer is ready only after its signer's first reply. A standby whose validator is below the finality in the shared
record is not ready in its key's turn. A signer of an earlier release reports no closed height.

**Tests.** `producer_is_not_ready_while_its_signer_is_down` and
`producer_is_not_ready_at_a_height_that_its_signing_record_has_closed` in `crates/relay/tests/node/reports.rs`. The tests' `wait_until_ready` accepts
the new code, so it waits for the same condition as before.
