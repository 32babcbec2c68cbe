# Bug 442: A stopping relay was reported as ready

Found by a language model that wrote none of the code, testing the HTTP API and embedding.

**Symptom.** For up to 1.5 s after SIGTERM, publishes got `stopping` while `/readyz` was 200.

**Cause.** `/readyz` tested whether the driver had stopped, which follows the wait for publishes. `status` and the metrics did not test that either.

**Fix.** All three use the flag that refuses signatures.

**Cost.** None.

**Test.** `shutdown_completes_a_dropped_publish_and_is_not_ready_meanwhile` in `crates/relay/tests/node/embedding.rs`.
