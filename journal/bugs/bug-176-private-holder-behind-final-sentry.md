# Bug 176: a sentry that had finalized a height hid its private holder

**Found by** two language models, testing recorded histories and the operator's procedures on real processes.

**Symptom.** Only a private node held a witness, and its sentry had removed or lost the commitment. No roster node could read it.

**Cause.** A node did not forward the lookup of a roster node, because that can dial the holders itself. It cannot dial a private one.

**Fix.** A node with private or configured peers forwards it for a final height whose commitment it lacks. Its own roster peers get a hop limit of 0.

**Cost.** Up to 7 more lookups a second, and 4 for one roster node. They have their own budget, so they cannot displace those of private peers.

**Test.** `roster_node_reads_from_a_private_holder_below_the_finality_of_its_sentry` in `crates/protocol/tests/rules/old_blocks.rs`.
