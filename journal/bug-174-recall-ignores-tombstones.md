# Bug 174: a wiped node recalled the other side, although a peer knew the first

**Found by** a language model reading the fix of [bug 155](bug-155-recall-before-catch-up.md). Reproduced in virtual time.

**Symptom.** A node lost its disk. For a final block, a hostile peer offered the other side of an equivocation, and the node passed it on. Its honest
peer had only the digest of the first side, or ran the previous release.

**Cause.** A reply to a lookup had no digest, and a peer without lookups was not asked.

**Fix.** The reply has the digest. At the heights that were final while it recovered from a known loss, a node recalls a commitment only if no
digest contradicts it and every connected peer supports lookups. Other nodes ignore the digest: it has no proof, so one peer could stop them.

**Still open.** One peer that lies, or runs the previous release, keeps such a node from passing on witnesses that were final before its loss.
A false digest equals the true one of the only honest peer, so only tombstones with signatures could remove the first. For the second, a
`SyncRequest` for that height could ask the peer. Neither was built. The expected failures are
`digest_of_one_peer_does_not_keep_a_wiped_node_from_reading_the_only_known_side` and
`wiped_node_recalls_an_undisputed_commitment_beside_a_peer_of_the_previous_release`.

**Tests.** The two tests `wiped_node_recalls_no_commitment_` in `crates/commitment-store/tests/rules/recovery.rs`.
