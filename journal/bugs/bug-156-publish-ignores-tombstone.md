# Bug 156: a publish ignored the tombstone of its block

**Found by** a language model reading the fix of bug 6. Reproduced on real processes.

**Symptom.** A standby had accepted a block and pruned it. After `finality reset` it signed other bytes for that block, and answered 200.

**Cause.** The check before signing looked only at the table. The standby's signing record did not have the block either.

**Fix.** The check also compares the new commitment with the digest in the tombstone. Other bytes get `witness_conflict` before anything is
signed. Refusing every publish for a tombstone was rejected: after a reset, the same bytes may be the only way to restore the witness.

**Cost.** One hash per check.

**Test.** `standby_signs_only_the_commitment_that_it_has_pruned` in `crates/relay/tests/node/chain.rs`.
