# Bug 351: false round trips move a producer's sample

**Found by** a language model that reviewed release 0.5.0, by reading.

**Symptom.** A few nodes that dial a producer could make any region its nearest foreign one, or its farthest.

**Cause.** A region's distance was the median over all connections of the round trip that the peers' own reports give.

**Fix.** Only the neighbors that the producer chose count, and the kernel's lowest round trip is a floor for each.

**Cost.** None measured. The two or three chosen neighbors of a region can still overstate its distance. The sample is then drawn from the next region, and is at most half faulty as before.

**Tests.** `round_trips_of_nodes_that_dial_an_origin_do_not_move_its_sample` in `crates/strategy/tests/swarm.rs`, and `peer_cannot_claim_to_be_nearer_than_the_kernel_measures` in `crates/link/tests/link.rs`.
