# Bug 20: An error's `signed` flag was wrong, in both directions

Found by four language models, testing commitments, request histories, the environment, and suspected faults.

**Symptom.** With the signer down, a restarted relay or a standby said `signed: false` for a signed block. After a failover between two
keys of one relay, an error said `signed: true`, and other bytes then succeeded.

**Cause.** A relay with a separate signer answered from its memory of its own requests. And it asked all of its keys.

**Fix.** The flag refers to the scheduled key, and is false only if that key's record says so. For a separate signer, the relay asks
with a new call. Without an answer the flag is true, as it already was for a request without a reply. Storing the relay's requests was
rejected, because a standby has none. Omitting the flag was rejected, because clients would read a missing field as false.

**Cost.** An error takes one round trip to the signer, and at most 1 s more. While the signer is unreachable, or of an earlier
release, every error says `signed: true`. Two tests that expected `false` from an unreachable signer now expect `true`.

**Tests.** `signed_refers_to_the_scheduled_key` and `signed_is_false_only_if_the_signer_confirms_it` in
`crates/relay/tests/node/signing_records.rs`.
