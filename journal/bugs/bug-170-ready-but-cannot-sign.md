# Bug 170: A producer that could not sign reported readiness

**Found by** a language model testing the API.

**Symptom.** Beside a forced peer, `/readyz` was 200 and `status` had no warning, while each publish got 503 `not_ready`.

**Cause.** Readiness covered only accepting a block. Signing needs more replies.

**Fix.** The next height's producer is not ready until it may sign there. Its own `force-ready` still makes it ready, as documented.
In that case, and for a later turn, `status` names the height that cannot be signed.

**Cost.** None.

**Tests.** `producer_that_cannot_sign_its_next_block_is_not_ready` in `crates/relay/tests/node/reports.rs`.
