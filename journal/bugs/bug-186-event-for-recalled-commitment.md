# Bug 186: A commitment that only served peers sent an event

**Found by** a language model testing clients' histories against the promises.

**Symptom.** A sentry sent `commitment` events with the state `pruned`, for blocks whose `GET /v1/commitments` gave 404.

**Cause.** A commitment that a relay recalls for a peer at a final height passes through the same acceptance as any other.

**Fix.** It sends no event.

**Cost.** None.

**Test.** `commitment_that_only_serves_a_peer_sends_no_event` in `crates/relay/tests/node/reports.rs`.
