# Bug 161: a forced relay was a ready peer at its final heights

**Found by** a language model testing the operator's procedures on real processes.

**Symptom.** A producer and one peer lost their disks while the other three nodes were down. The peer had finality 12 and got `force-ready`. The
producer, at finality 10 and not forced, signed a second witness for height 11.

**Cause.** A ready node confirmed all of its final heights, also if only the command had made it ready. It reported them as ready, which is a quorum.

**Fix.** Final heights are confirmed only together with the first open height. Until then they count as forced.

Catch-up also fetches no final commitments, so after a real quorum a wiped node still vouched for choices that it had lost. A node that knows of
its loss now stores the heights that it has skipped, and reports them as forced. The rule for both cases is one: a node reports a height as ready
only if it has caught up there, and anything less lets a peer accept but not sign.

**Limit.** Only direct peers learn of skipped heights. A producer without its signing record, behind two wiped nodes in a row, has no reachable peer
that remembers the block ([bug 15](bug-015-signing-record-tied-to-path.md)). Passing the heights on was not built: nodes would repeat them to each
other after a `finality reset`, and never sign there.

**Cost.** A node whose only peers have skipped its lowest open heights polls them once a second, until its finality passes those.

**Tests.** `forced_node_is_no_ready_peer_at_its_final_heights` in `crates/commitment-store/tests/rules/restored_disks.rs`. In `recovery.rs`,
`node_behind_a_wiped_peer_accepts_but_does_not_sign_at_the_final_heights_of_that_peer`, and a seeded test of forcing, restarts, finality and resets:
`no_sequence_of_commands_lets_nodes_that_know_of_their_loss_sign_again`.
