# Bug 555: a `--min-height` below the finality counted as credible

**Found by** a language model that wrote none of the code, testing the fix of [bug 552](bug-552-low-minimum-height-is-credible.md) on real processes. No release has it.

**Symptom.** In a restored network whose only holder was down, a record from `--min-height 2` signed a second witness at height 11. The view had the finality 10 and no header.

**Cause.** The bound had only the headers of the catch-up's first second, which can also precede the validator's view.

**Fix.** It includes the headers and the finality of the validator's first view, and a finality within a second after it. A recovery stores that height once, so it rises neither with the chain nor at a restart. Before that view, no such record is credible.

**Cost.** A relay whose validator first connects after the chain has passed the import's height signs only once every node is up, as in 0.5.0. The stored progress has one more optional field.

**Test.** `restored_network_signs_after_an_import_only_above_the_finality_of_the_first_view` in `crates/relay/tests/node/silent_holders.rs`.
