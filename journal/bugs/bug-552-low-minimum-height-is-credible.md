# Bug 552: a record from `--min-height 1` counted as credible

**Found by** a language model that wrote none of the code, reading the fix of [bug 397](bug-397-incredible-record-signs-after-timeout.md). No release has it.

**Symptom.** In a restored network whose only holder was down, the key signed again after 13 s, although the import had closed no height of the chain.

**Cause.** Only the value 0 marked a record.

**Fix.** Every import with `--min-height` marks it. Until its first new signature, it is credible only if it closes the highest header at the loss, and the first scheduled height.

The current finality was rejected as the bound: it passes every import's height once one producer signs again, and the chain would stop at the next turn.

**Cost.** After a true height that is not above the chain's, signing waits for every node, as in 0.5.0.

**Tests.** `restored_network_signs_nothing_after_an_import_that_closes_no_scheduled_height` in `crates/relay/tests/node/silent_holders.rs`, and
`declared_record_is_credible_only_above_the_start_height_or_after_a_first_signature` in `crates/relay/src/storage/signing/record_tests.rs`.
