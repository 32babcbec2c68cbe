# Bug 128: catch-up under an old roster outlived that roster

**Found by** a language model testing the clients on real processes.

**Symptom.** A producer lost its disk and got an expired roster first. A removed node confirmed its catch-up, and after the current roster
took effect it signed a second witness.

**Cause.** Only a node's first peers restarted catch-up.

**Fix.** Catch-up restarts when none of the public peers that confirmed it is configured, or in the active or a pending roster.
Until its first header, a restored node takes the current roster for pending. So it also signs nothing new at the heights of a pending roster
that lists none of those peers (`lacks_pending_roster_vote` in `crates/protocol/src/node/rosters.rs`).

**Rejected.** Restarting at every change of neighbors: each new roster would stop the whole network at once.

**Open.** A restored node that has only an old roster, and reaches only removed nodes that also have that one, trusts them. Its files and all frames
are then the same as in a network that never changed its roster, where it must sign, so no rule in the node can separate the two. And while the
current roster is pending, such a node still accepts commitments on their vote.

**Cost.** A node whose confirming peers have all left the roster catches up once more. It signs at the new roster's heights only after a header or
finality has put that roster into effect.

**Tests.** In `crates/protocol/tests/rules/restart.rs`: `catch_up_from_a_removed_node_does_not_outlive_its_roster`,
`removed_node_permits_no_signature_at_the_heights_of_a_pending_roster`, and the expected failures
`removed_node_permits_no_acceptance_at_the_heights_of_a_pending_roster` and `wiped_producer_that_has_only_an_old_roster_signs_no_second_witness`.
