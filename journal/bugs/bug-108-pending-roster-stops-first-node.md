# Bug 108: a pending roster stopped the only node of a roster

**Found by** a language model testing the operator's tools on real processes.

**Symptom.** A roster that added a second node from height 1000 made the publish of height 2 get `not_ready`.

**Cause.** The first peers of a node restarted its catch-up for all heights.

**Fix.** They vote only from the lowest `effective_height` of a roster that lists another node.

**Rejected.** Waiting until the roster is active: a node that has lost its disk does not know the chain's height, and would sign above it alone.

**Cost.** None. From that height, the node still needs its new peer.

**Test.** `pending_roster_does_not_stop_the_only_node_below_its_height` in `crates/protocol/tests/rules/restart.rs`.
