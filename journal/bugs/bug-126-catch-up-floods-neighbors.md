# Bug 126: a node that catches up floods its neighbors

**Found by** a language model that checked recorded histories.

**Symptom.** A sentry with an empty disk caught up on 12,800 unfinalized blocks of 200 producers. Its neighbors paused it, and live blocks
took up to 12 s.

**Cause.** It forwarded up to 64 recovered commitments of each signer, with no total.

**Fix.** The budget for all signers of [bug 47](bug-047-honest-relays-pause-each-other.md).

**Cost.** None beyond that.

**Tests.** `catch_up_forwards_a_bounded_number_of_commitments_of_all_signers` in `crates/commitment-store/tests/rules/reconciliation.rs`.
