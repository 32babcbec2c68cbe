# Bug 174: a wiped node recalled the other side, although a peer knew the first

**Found by** a language model reading the fix of [bug 155](bug-155-recall-before-catch-up.md). Reproduced in virtual time.

**Symptom.** A node lost its disk. For a final block, a hostile peer offered the other side of an equivocation, and the node passed it on. Its honest
peer had only the digest of the first side, or ran the previous release.

**Cause.** A reply to a lookup had no digest, and a peer without lookups was not asked.

**Fix.** The reply has the signed announcements of the [tombstone](bug-180-wiped-node-far-behind.md), so another side is a proof, and a false one is an
offense. A peer without lookups gets a `SyncRequest` for the block, eight a second at most. The recall waits for it until any request to that peer has
been open for 1 s. Both rules apply to every node without a tombstone of its own, also on a new disk.

**Failed attempt.** The first fix compared digests, and recalled nothing beside a peer without lookups. One peer that lied, or ran the previous
release, then kept the node from passing on old witnesses.

**Cost.** Beside a peer of the previous release, a node recalls at most eight blocks a second that it has never had.

**Tests.** In `crates/commitment-store/tests/rules/recovery.rs`: the two tests `wiped_node_recalls_no_commitment_`,
`wiped_node_recalls_an_undisputed_commitment_beside_a_peer_of_the_previous_release`, `silent_peer_without_lookups_does_not_block_a_recall` and
`false_tombstone_is_an_offense_and_does_not_keep_a_wiped_node_from_recalling`. The expected failure for a false digest had used an honest peer with the other
side. That is now a proof: `tombstone_without_a_holder_is_a_proof_and_a_pin_ends_the_wait`.
