# Bug 89: With a slow disk at the signer, no retry got the signature

Found by a language model testing the clients and the API.

**Symptom.** With an fsync of 2.2 s, every retry of a publish got `signer_unavailable`, although the block was signed.

**Cause.** The signer committed again for each repeated request, so requests arrived faster than it finished them.

**Fix.** A commitment that is already durable is signed without a commit.

**Cost.** A repeat no longer raises the record's finalized height. The next new block does.

**Test.** `a_repeated_signature_writes_nothing` in `crates/relay/tests/node/signing_records.rs`.
