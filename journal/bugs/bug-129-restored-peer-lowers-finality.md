# Bug 129: a restored private node lowers its sentry's finality

**Found by** a language model testing the fixes to the commitment store. No release had it.

**Symptom.** A trusted peer started from a backup. Its sentry went from finality 50 to 10, and accepted and signed at final heights.

**Cause.** The first fix of bug 68 took any fall of a peer's finality for a rollback of the chain.

**Fix.** Only an operator's reset lowers finality. A sentry that was reset ignores a peer's old value instead.

**Cost.** A sentry whose disk is emptied during the rollback needs its reset after those of its trusted peers.

**Tests.** `restored_trusted_peer_does_not_lower_the_finality_of_its_sentry` in `crates/protocol/tests/rules/old_blocks.rs`.
