# Bug 161: a forced relay was a ready peer at its final heights

**Found by** a language model testing the operator's procedures on real processes.

**Symptom.** A producer and one peer lost their disks while the other three nodes were down. The peer had finality 12 and got `force-ready`. The
producer, at finality 10 and not forced, signed a second witness for height 11.

**Cause.** A ready node confirmed all of its final heights, also if only the command had made it ready. It reported them as ready, which is a quorum.

**Fix.** Final heights are confirmed only together with the first open height. Until then they count as forced.

**Limit.** Catch-up fetches no final commitments. After a real quorum, a wiped peer is therefore like one that was down during those blocks
([bug 15](bug-015-signing-record-tied-to-path.md)).

**Cost.** None.

**Test.** `forced_node_is_no_ready_peer_at_its_final_heights` in `crates/commitment-store/tests/rules/restored_disks.rs`.
