# Bug 162: a lagging sentry took the abandoned finality after its reset

**Found by** a language model testing the operator's procedures on real processes.

**Symptom.** The chain rolled back from 100 to 50. A sentry that had been down since 40, or had run `9b6254a`, was reset and started before its
trusted private node. It ended at finality 100, and the producer behind it reached nobody.

**Cause.** The fix of [bug 68](bug-068-rollback-procedure.md) infers a reset from a stored finality of the peer that is above the node's own. This
sentry had never stored one.

**Fix.** `finality reset` raises the stored finality of each trusted peer above the new height.

**Cost.** If the peer has already finalized more of the new chain, the sentry follows it only from its next finality.

**Test.** `reset_sentry_ignores_an_abandoned_finality_that_it_has_never_received` in `crates/relay/tests/node/chain.rs`.
