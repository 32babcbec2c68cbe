# Bug 169: A withdrawn verdict sent no event

**Found by** a language model testing the API.

**Symptom.** A client of `/v1/events` kept blaming a producer after `valid` or `error` had replaced the verdict `invalid`.

**Cause.** Only new evidence had an event.

**Fix.** A withdrawal sends `gap`, after which clients query the evidence again. A new event type would make the released Rust client fail.

**Cost.** A client also queries its blocks again.

**Tests.** `withdrawn_verdict_sends_one_gap_event` in `crates/relay/tests/node/reports.rs`.
