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

**Still open.** A private peer that is cut off for the whole wait is not heard. The public nodes then have the same disks and get the same
messages as at the first start of a network with one private node down, so no rule can separate the two cases. Without a timeout, one dead
or hostile private node would keep the whole network from starting.

**Cost.** A whole network starts one round trip later, and 3 s later if a private peer is down.

**Tests.** `restored_public_nodes_wait_for_a_private_peer`, and the expected failure
`restored_public_nodes_wait_for_a_private_peer_that_is_cut_off`, in `crates/commitment-store/tests/rules/lost_choices.rs`.
`wiped_node_may_not_switch_if_a_running_node_is_behind_its_wiped_neighbor` in `crates/checker/tests/promises/integrity.rs`.
