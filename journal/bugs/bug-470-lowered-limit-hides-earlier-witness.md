# Bug 470: a lowered `max_witness_mib` hid earlier witnesses from a node that never had the old roster

**Found by** a language model that wrote none of the code, testing sentries and follower groups on real processes.

**Symptom.** A roster without a future `effective_height` lowered the limit from 160 to 128 MiB. A private node, or a member with an empty disk,
stayed at `awaiting_commitment` for an earlier witness of 129 MiB that all peers held.

**Cause.** Only a node that had had both rosters kept the replaced limit, and its reports to peers omitted it.

**Fix.** A roster frame with tag 5 reports the replaced limit and its last height. `infer_replaced_limit` applies it to received witnesses only,
with the quorums of [bug 217](bug-217-limit-of-missed-roster.md) and [bug 269](bug-269-sentry-raises-limit-beyond-memory.md). A member stores it
once most of its chosen peers report it with a last height, so it survives the replacement of one disk after the other.

**Rejected.** Raising the limits in the frame with tag 4: a private node applies those to its own publishes.

**Cost.** Two small frames per connection and lowered limit. 0.5.0 ignores the frame and sends none, so most chosen peers need the upgrade.

**Tests.** `node_that_never_had_a_replaced_limit_takes_it_from_its_peers_for_older_blocks` and the two after it, in `crates/protocol/tests/rules/private_nodes.rs`.
