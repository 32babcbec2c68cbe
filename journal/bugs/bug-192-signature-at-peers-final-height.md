# Bug 192: a wiped producer signed at a height that was final at its sentry

**Found by** a language model testing the fix of [bug 161](bug-161-forced-relay-confirms-final-heights.md) on real processes.

**Symptom.** A sentry had a new disk, or had been down during block 11, and got finality 12 before its catch-up. Its wiped producer, at finality 10,
signed block 11 again, while three holders were running.

**Cause.** Only a node that knew of a loss reported that it had not fetched its final heights.

**Fix.** Every node marks its final heights in its reply. A node that started with an empty or restored store signs at such a height only if it
is open at another ready peer. The heights survive a restart, and a peer is asked again after a reconnect, because it may have been reset.

**Failed attempt.** A new producer without headers at first stayed unready, because its first scheduled height was final at its peer. Readiness now
checks the first height above those.

**Limit.** A peer of the previous release marks nothing. That case remains part of [bug 15](bug-015-signing-record-tied-to-path.md).

**Cost.** 16 bytes in a reply of catch-up. A new producer does not sign blocks that all of its ready peers have finalized.

**Tests.** `wiped_node_does_not_sign_at_a_height_that_is_final_at_its_only_peer` and `false_finality_of_one_peer_does_not_keep_a_wiped_node_from_signing`
in `crates/commitment-store/tests/rules/recovery.rs`. The setup of `node_recalls_no_other_commitment_than_it_had_accepted` used this bug to get a
second signature, and now uses a snapshot. Its assertions are unchanged.
