# Bug 391: any member could vote in catch-up by dialing, and its votes outlived its ban

**Found by** a language model that wrote none of the code, testing faulty peers (the ban), and by listing every vote for [bug 390](bug-390-fragmented-votes-stall-event-loop.md).

**Symptom.** In virtual time, a peer that had only dialed a wiped node was its quorum, made it accept as if forced, or kept it from signing in a new turn. That lasted after the peer had left or was banned.

**Cause.** Most counts included every peer but observers, and no vote was ever removed.

**Fix.** Only peers that the node has selected count. Another one is still awaited and asked, because it may hold a lost choice. A peer that is not dialed permanently loses its votes
with its connection, and a banned one loses all.

**Cost.** A node that reaches none of its own peers, and only gets dialed, is ready after 11 s instead of 1 s.

**Test.** In `crates/commitment-store/tests/rules/hostile_votes.rs`: `ready_peer_is_a_quorum_at_once_only_if_the_node_has_dialed_it`, `dialer_cannot_force_a_node_to_accept`, and the two tests `claim_of_`.
