# Bug 128: catch-up under an old roster outlived that roster

**Found by** a language model testing the clients on real processes.

**Symptom.** A producer lost its disk and got an expired roster first. A removed node confirmed its catch-up, and after the current roster
took effect it signed a second witness.

**Cause.** Only a node's first peers restarted catch-up.

**Fix.** A peer's vote counts only below the height at which a roster removes it, whether that roster is pending or active. A height that thereby
loses its last public vote is caught up again (`set_removal_heights` in `crates/commitment-store/src/sync/catch_up.rs`). Once a roster is active whose
predecessor the node lacks, the nodes that it omits count at no height.

**Second fix.** A removed node that had the new roster still reported itself ready to a peer with the old one. It now reports no stage from the height
of its own removal, except to its private peers.

**Failed attempt.** Checking only when the rosters changed, and only before signing while a roster was pending, still let the node accept a second
witness, and caused bugs 160, 164 and 165.

**Rejected.** Restarting at every change of neighbors: each new roster would stop the whole network at once.

**What no fix can cover.** In run A, a network has only roster 1, and one of its nodes loses its disk. In run B, roster 2 has removed that node's
reachable peers while they were down, and its validator resends only roster 1. No node that it can reach has seen roster 2, or a block signed under it,
so every file, API call and frame is the same. The node must sign in A, or no disk could be replaced. It therefore signs in B. A removed node of the
previous release behaves like one without roster 2.

**Cost.** A node whose confirming peers all leave the roster catches up once more: in advance, if the roster is pending. It accepts and signs at the
new roster's heights only after another of that roster's nodes has replied.

**Tests.** In `crates/protocol/tests/rules/restart.rs`: `catch_up_from_a_removed_node_does_not_outlive_its_roster`, the three `removed_node_permits_no_...`
tests, `node_that_knows_of_its_removal_permits_no_signature_by_a_peer_with_the_old_roster`, and the expected failures `wiped_producer_that_has_only_an_old_roster_signs_no_second_witness`
and `wiped_node_that_has_only_an_old_roster_accepts_no_second_witness`.

**Closed in 0.5.0.** The validator's `roster_version` separates runs A and B: no first quorum forms under an older roster. Both expected failures pass with it.

`crates/relay/tests/node/session_lost_disks.rs` tests this with real relays and a default `Session`.

**Found again** by a language model testing 0.5.0 on real processes: a restored store supplied its own old view, a public node with one entry in `peers` was exempt, and a wiped node
did not dial the members of a pending roster that was in use after a rollback. A restored node with a roster now waits for its validator's turns, only a private node is exempt,
and every start also awaits three members of a pending roster. As voters, members that do not run yet would have kept a network from starting.

Behind sentries the validator could not learn the version at all, and a restored private node passed its stored view on as the current one. A private node now reports the lowest
version of all of its sentries, and after a known loss sends no view until its validator has sent turns.
