# Bug 212: `/readyz` was 200 at the next producer, although its signer was down

**Found by** a language model testing the API.

**Symptom.** With a stopped signer or an overwritten signing record, `/readyz` and the metric `ready` reported readiness, while each publish failed.

**Cause.** The fix of bug 170 considered only the replies of peers.

**Fix.** The next height's producer is not ready while that key's signer or signing record has an error. The code is `signer_unavailable`.
`waiting_for` stays null, because released clients refuse a new value there.

**Cost.** That producer is ready only after its signer's first reply. A height that the signing record has closed does not end readiness:
a relay without headers may not know the next height.

**Tests.** `producer_is_not_ready_while_its_signer_is_down` in `crates/relay/tests/node/reports.rs`. The tests' `wait_until_ready` accepts
the new code, so it waits for the same condition as before.
