# Bug 216: a verdict on an old or final block was refused after a disk loss

**Found by** a language model testing the clients on real processes, and by an earlier one whose recorded history had a 409 `pruned` after store damage.

**Symptom.** A validator read a block, and its relay lost its store before the `invalid` verdict. Far behind its peers' finality, the verdict stayed
retryable for good. If the height was final at the relay, it got 409 `pruned`. Peers had the commitment in both cases.

**Cause.** A verdict started a lookup only for a descheduled signer at an open height.

**Fix.** Every verdict with a root starts a lookup for a missing commitment, at a final height only an `invalid` one. It is retryable meanwhile, and the replies stay for 60 s. The
signed [tombstones](bug-180-wiped-node-far-behind.md) of the relay and of its peers count too.

**Cost.** An `invalid` verdict on a final block that nobody knows is now retryable.

**Tests.** `verdict_finds_a_commitment_that_only_a_distant_node_has`, `verdict_on_a_final_block_is_recorded_after_a_disk_loss` and
`verdict_with_a_root_is_recorded_from_a_tombstone` in `crates/commitment-store/tests/rules/verdicts.rs`.
