# Bug 225: a second wiped node reported a final height as open

**Found by** a language model testing the fix of [bug 192](bug-192-signature-at-peers-final-height.md) on real processes.

**Symptom.** A producer and its standby lost their disks, and the signing record. Their gateway had missed block 11 and finalized it. The producer
signed that block again, while three holders were running.

**Cause.** The standby could not sign at height 11, but reported it as ready and open. That cancelled the gateway's mark at the producer.

**Fix.** A node reports such a height like one that it has skipped, so a peer may accept there but not sign. It does not pass the mark on, so a
reset of the gateway ends the wait.

**Failed attempt.** Acting on every mark deadlocked seed 191 of the recovery test: a forced peer that has heard a majority looks final too, and the
node's own report kept that peer forced. Only the latest reply of a ready peer counts now.

**Limit.** A node that began with an empty store does not do this ([bug 248](bug-248-false-finality-after-restart.md)), because one false finality would then keep every node of a new network from signing. A new disk
without the start marker looks the same. No peer that the producer reaches knows the block, so that case is part of
[bug 15](bug-015-signing-record-tied-to-path.md).

**Why no fix can cover it.** In run A, two nodes of a new network start for the first time, and their third peer falsely claims to be ready and final. In run B they have
new disks, and the gateway is honest. Their files, API calls and frames are the same in both runs, because finality has no proof. A rule that refuses in B
lets one peer keep a new network from signing in A. The signing record still refuses the second signature, unless it is lost too.

**Cost.** A node whose only peer withholds its lowest open heights polls that peer once a second, until its own finality passes them.

**Tests.** `wiped_node_permits_no_signature_at_a_height_that_is_final_at_its_other_peers` and
`false_finality_of_one_peer_does_not_keep_a_new_network_from_signing` in `crates/commitment-store/tests/rules/recovery.rs`.
`node_with_a_new_disk_permits_no_signature_at_a_height_that_is_final_at_its_other_peers` is expected to fail, and shows run B.

**Closed in 0.5.0.** With [No record, no signature](../signing-record.md), the producer on a new disk has no record, and signs nothing in run B. Test: `a_producer_and_its_standby_with_new_disks_sign_no_block_that_their_gateway_has_missed` in `crates/relay/tests/node/signing_imports.rs`.

The rule test passes too: a new store now disregards a peer's finality only if more of its voters have the height open.
