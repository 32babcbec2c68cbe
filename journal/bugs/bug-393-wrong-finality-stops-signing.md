# Bug 393: one wrong finality kept a restored producer from signing

**Found by** a language model that wrote none of the code, testing the core on real processes. It is the open part of [bug 248](bug-248-false-finality-after-restart.md).

**Symptom.** One of three relays had a wrong finality, and the others lost their stores. The producer signed nothing below that height, without end.

**Cause.** A peer's finality hides whether the key has signed there, and only a ready peer could contradict it. The refusal dates from when a lost signing record was silently replaced.

**Fix.** After 10 s, the validator's finality and the voters that share it outvote such peers, if the relay's signing records are [credible](../silent-holders.md#waits-without-end).
A finality above the node's schedule ends with its sender's connection.

**Cost.** If the finality was true, only the signing record prevents the second signature from then on.

**Test.** `wrong_finality_is_outvoted_by_the_validator_and_a_peer_beside_a_credible_record` in `crates/commitment-store/tests/rules/recovery_timeouts.rs`, and
`false_finality_of_one_peer_does_not_keep_a_restored_network_from_signing` in `recovery.rs`.
