# Bug 238: a commitment that was pruned before its verification was sent unverified

**Found by** a language model testing the fix of [bug 149](bug-149-slow-start-with-full-store.md) on real processes.

**Symptom.** A stored commitment had an invalid signature, under valid checksums. Finality removed it soon after the start. The node then sent it to a peer
that was catching up, which recorded `invalid_signature` against the node and stayed unready.

**Cause.** Every new tombstone counted as verified, although a start defers the verification of most commitments.

**Fix.** The tombstone of an unverified choice is verified when it is first sent, like one that was read from disk.

**Second fix.** A tombstone with a damaged root or length excluded every commitment, so the node never passed that block on. A damaged choice that was
still in the table had the opposite fault: it was dropped, and any other commitment could follow. One rule now covers both. Damage in the signature leaves the root and
length, and damage in those leaves the signature, so a valid commitment with either is the original. Equal signatures count only if the stored one is invalid.

**Tests.** `damaged_stored_commitment_is_not_sent_after_it_was_pruned_unverified` and `block_is_recalled_after_its_damaged_root_was_pruned_unverified` in
`crates/commitment-store/tests/rules/start_duration.rs`, and `damaged_choices.rs` beside it.
