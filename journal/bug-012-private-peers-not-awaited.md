# Bug 12: restored public nodes did not wait for their private peers

**Found by** the simulator's sweep, with seed 6001773. A language model traced it and showed it on real processes.

**Symptom.** All public nodes were restored at once. They made each other ready in 0.1 s, and three took the other side of an
equivocation, 18 ms before a private peer with the first side had reconnected.

**Cause.** Private peers had no vote, so "all peers have replied" held without them. The checker reported only one of the three nodes,
because it exempted a node whose direct neighbors had all been down.

**Fix.** While none of its public peers is ready, a node waits up to 3 s for each private peer. Replies spread that wait over three hops.
With a ready public peer it waits 0.6 s for a private peer to dial, and then for its reply. The checker also looks behind the neighbors
that restarted with the node, and reports nodes 0, 3 and 4 in the old history.

**Failed attempts.** The wait first did not reach the third hop, which had its majority one round trip before the news arrived. A node now
also reports a wait until it has a quorum itself. Waiting 1 s for an absent private peer at every restart made two of 300 sweep seeds late.
The wait also held up a producer's repeat of an accepted commitment, which adds no signature. A repeat now needs only the quorum.

**Still open.** A private peer that is cut off for the whole wait is not heard. Two rules without a timeout were built and run in virtual time:

| Rule, while no public peer is ready | Closes | Breaks |
|---|---|---|
| Wait for every private peer, or for `force-ready` | Both expected failures | With one private node of eight nodes down, a new network does not start, and one with intact disks does not restart. All three simulator tests that were run fail too: every simulated node has a private peer, the probe, that is normally absent |
| The same, only if a peer has the same other peers and neither disk was empty | The full mesh with backups, not the wiped ring | The first start and those three tests pass. A full mesh with intact disks still does not restart while one private node is down |

Both were dropped: one dead or hostile private node would stop a network that has lost nothing, against the promise for 20% of faulty nodes.
A narrower rule needs a difference that the nodes can see. Empty disks are those of a first start. A backup is the disk of a network that
stopped when it was taken, and a peer that is cut off sends what a dead one sends. Any rule that starts in the harmless case therefore starts
in the other. That also holds for waiting only for private peers that have connected before, which was not built.

**Cost.** A whole network starts one round trip later, and 3 s later if a private peer is down.

**Tests.** In `crates/commitment-store/tests/rules/restored_disks.rs`: `restored_public_nodes_wait_for_a_private_peer` (ring and full mesh, empty
disks and backups, with and without the other side on offer); the expected failures `restored_public_nodes_wait_for_a_private_peer_that_is_cut_off`
and `full_mesh_with_backups_waits_for_a_private_peer_that_is_cut_off`; and, for the dropped rules, `network_starts_while_a_private_node_is_down` and
`network_restarts_with_intact_disks_while_a_private_node_is_down`.
`wiped_node_may_not_switch_if_a_running_node_is_behind_its_wiped_neighbor` in `crates/checker/tests/promises/integrity.rs`.
