# Bug 238: a commitment that was pruned before its verification was sent unverified

**Found by** a language model testing the fix of [bug 149](bug-149-slow-start-with-full-store.md) on real processes.

**Symptom.** A stored commitment had an invalid signature, under valid checksums. Finality removed it soon after the start. The node then sent it to a peer
that was catching up, which recorded `invalid_signature` against the node and stayed unready.

**Cause.** Every new tombstone counted as verified, although a start defers the verification of most commitments.

**Fix.** The tombstone of an unverified choice is verified when it is first sent, like one that was read from disk.

**Still open.** If the damage is in the root or the length, the tombstone excludes every commitment for that final block, because the choice is unknown. Admitting one could replace that choice, so the node
does not pass the block on to a peer that is behind.

**Tests.** `damaged_stored_commitment_is_not_sent_after_it_was_pruned_unverified` in `crates/commitment-store/tests/rules/start_duration.rs`, and there the
expected failure `block_is_recalled_after_its_damaged_root_was_pruned_unverified`.
