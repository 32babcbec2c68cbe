# Bug 128: catch-up under an old roster outlived that roster

**Found by** a language model testing the clients on real processes.

**Symptom.** A producer lost its disk and got an expired roster first. A removed node confirmed its catch-up, and after the current roster
took effect it signed a second witness.

**Cause.** Only a node's first peers restarted catch-up.

**Fix.** Catch-up restarts when none of the public peers that confirmed it is configured, or in the active or a pending roster.

**Rejected.** Restarting at every change of neighbors: each new roster would stop the whole network at once.

**Limit.** Until the current roster takes effect at the node, it cannot know that its roster is old.

**Cost.** A node whose confirming peers have all left the roster catches up once more.

**Test.** `catch_up_from_a_removed_node_does_not_outlive_its_roster` in `crates/protocol/tests/rules/restart.rs`.
