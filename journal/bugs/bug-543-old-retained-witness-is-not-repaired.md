# Bug 543: a retained witness far below finality is not fetched again (open)

**Found by** a language model that wrote none of the code, testing the fix of [bug 535](bug-535-slow-disk-loses-retained-witness.md).

**Symptom.** With `retention_blocks = 64000` and the finality 1,100, the file of height 5 was truncated, deleted or never written. The relay neither fetched it nor warned, and reads got `pruned`.

**Cause.** `prune_unused` of the commitment store removes a commitment without a body, and its header, 1,024 heights below finality. The repairs take a missing commitment to mean that no body is needed, and the scan after a start lists no tombstones.

**Fix.** None has been tried. Either keep the commitment and its header while the node is a holder of the height, or recall it from its tombstone as a range does. Both change the limits or the states of the commitment store, and need the simulator's full runs.

**Cost.** None.

**Test.** `retention_fetches_a_deleted_witness_far_below_finality` in `crates/relay/tests/node/history.rs`, an expected failure.
