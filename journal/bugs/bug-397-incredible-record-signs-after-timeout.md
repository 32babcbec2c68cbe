# Bug 397: a record from `--min-height 0` signed again in a restored network

**Found by** a language model that wrote none of the code, attacking the fix of [bug 394](bug-394-restored-network-waits-for-every-node.md) on real processes. No release has it.

**Symptom.** A network was restored, the only holder of a block was down, and the lost record was replaced by `key import --min-height 0`. After 13 s the key signed other bytes,
if the record was a separate signer's, or if the validator had first repeated an older publish.

**Cause.** A signer's records always counted as credible. A local one did once it had any entry: also that of a repeat, or of a backup over which the import had run.

**Fix.** The import's mark stays until the key signs a new block, which it does only after a complete catch-up. A signer's records are never credible.

**Cost.** With a separate signer, bugs 393 and 394 stop signing as they did in 0.5.0. Reporting the mark in the signer's probe would not suffice: a reply can be a second older than the record, so the call that signs would have to carry the condition.

**Tests.** `declared_record_is_credible_only_above_the_start_height_or_after_a_first_signature` in `crates/relay/src/storage/signing/record_tests.rs`, and the two tests `with_a_signer` in `crates/relay/tests/node/silent_holders.rs`, one of them an expected failure.
