# Bug 173: `signed` was false for a signed block

**Found by** a language model testing clients' histories against the promises.

**Symptom.** A producer that had lost its volume answered a repeated publish with 503 and `signed: false`. So did a relay without the key, with 403, while it had the commitment.

**Cause.** A new, empty signing record counted as knowledge before catch-up, and a known commitment counted only for a local key.

**Fix.** `signed` is true in both cases.

**Cost.** Before catch-up it is also true for a new block, so the validator keeps the same bytes.

**Tests.** `signed_is_true_without_the_key_and_before_catch_up` in `crates/relay/tests/node/reports.rs`.
