# Bug 128: catch-up under an old roster outlived that roster

**Found by** a language model testing the clients on real processes.

**Symptom.** A producer lost its disk and got an expired roster first. A removed node confirmed its catch-up, and after the current roster
took effect it signed a second witness.

**Cause.** Only a node's first peers restarted catch-up.

**Fix.** A peer's vote counts only below the height at which a roster removes it, whether that roster is pending or active. A height that thereby
loses its last public vote is caught up again (`set_removal_heights` in `crates/commitment-store/src/sync/catch_up.rs`). Once a roster is active whose
predecessor the node lacks, the nodes that it omits count at no height.

**Failed attempt.** Checking only when the rosters changed, and only before signing while a roster was pending, still let the node accept a second
witness, and caused bugs 160, 164 and 165.

**Rejected.** Restarting at every change of neighbors: each new roster would stop the whole network at once.

**Open.** A restored node that lacks the roster which removed its peers, and reaches only those, trusts them. Its files and all frames
are then the same as in a network that never had that roster, where it must sign, so no rule in the node can separate the two.

**Cost.** A node whose confirming peers all leave the roster catches up once more: in advance, if the roster is pending. It accepts and signs at the
new roster's heights only after another of that roster's nodes has replied.

**Tests.** In `crates/protocol/tests/rules/restart.rs`: `catch_up_from_a_removed_node_does_not_outlive_its_roster`, the three `removed_node_permits_no_...`
tests, and the expected failure `wiped_producer_that_has_only_an_old_roster_signs_no_second_witness`.
