# Bug 85: The retries of a publish flooded their own link

Found by a language model testing the API and the clients.

**Symptom.** One second of `not_ready` made a session send over 700 MiB for a witness of 60 MiB, which was 5 s late.

**Cause.** hyper goes on sending a body after the response, and the relay drains it. A new upload started every 50 ms.

**Fix.** The client sends `Expect: 100-continue`, and the body only after the interim response or 250 ms. A proxy may give that response
itself, so the body also stops when its call ends.

**Cost.** One round trip between a validator and its relay per publish.

**Test.** `client_stops_an_upload_that_is_refused` in `crates/relay/tests/node/requests.rs`.
