# Bug 27: A rotated token kept its access through open requests

Found by a language model following suspected faults.

**Symptom.** An event stream continued after the rotation, and a `PUT /v1/finalized` whose body came minutes later took effect.

**Cause.** The token was checked only at the head of a request, and a JSON body had no timeout.

**Fix.** A new token closes every connection that has presented the old one. The connection's task checks that before it polls the request,
so no handler or body needs a check of its own. A reload with the same token closes nothing. JSON is read by the code that reads witnesses:
10 s of silence get 408, and a truncated body is retryable. A publish whose last byte arrived before the rotation still completes.

**Cost.** A rotation aborts the reads in progress.

**Tests.** `token_rotation_ends_open_requests_and_a_plain_reload_does_not` and `incomplete_json_body_gets_a_retryable_error` in
`crates/relay/tests/node/requests.rs`.
