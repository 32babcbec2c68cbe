# Bug 457: two announcements made a sentry refuse an honest producer permanently

**Found by** a language model that wrote none of the code, testing the fix of [bug 450](bug-450-sentry-admits-removed-node.md) on real processes. No release has it.

**Symptom.** The chain was at height 3, and a pending roster removed the producer at 500. During 21 s without blocks, the producer of a later turn announced 600 and 601. A sentry that gets only the schedule then refused the honest producer, also after a restart and a finality of 3.

**Cause.** The estimate was the lowest live height of 10 s, whoever had signed it. It was stored, and only a rollback lowered it.

**Fix.** The chain skips no turn, so a signer advances the estimate alone only once the other signers' earlier turns are complete. A height beyond an incomplete turn needs a second signer, or 300 s without progress (10 s if the relay knows no height yet). The estimate is not stored, and a reported finality discards it. It also decides when a pending roster becomes active.

These options were rejected by reasoning, and not built:

- Lower live heights lower the estimate. The refused producer may be their only source, and any past signer could use it ([bug 458](bug-458-past-signer-delays-estimate.md)).
- Always require two signers. A chain with one producer would never refuse a removed node.
- Tolerate a few missed blocks at the end of a turn. With short turns, one signer could skip all of them.

**Cost.** After a restart, such a relay admits a removed node for 10 to 30 s of live blocks. One that has missed the end of a turn follows a roster change only with the next producer, or after 300 s. [Bug 551](bug-551-two-keys-move-the-estimate.md) removed the second signer, and stores the estimate again. [Bug 459](bug-459-one-signer-moves-uncontradicted-estimate.md) is what remains.

**Test.** `signer_of_a_later_turn_does_not_advance_the_estimate_while_the_chain_halts` and `finality_discards_a_wrong_estimate_durably` in `crates/peers/tests/rules/rosters.rs`.
