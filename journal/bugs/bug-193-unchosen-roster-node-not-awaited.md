# Bug 193: wiped nodes did not wait for a roster member that none of them dialed

**Found by** a language model testing the second fix of [bug 12](bug-012-private-peers-not-awaited.md) on real processes.

**Symptom.** Four roster nodes of one region were wiped, and the fifth, in another region, was down. In 2 of 12 networks the producer signed again.

**Cause.** A node awaits the peers that it dials, and the random choice can leave a member that nobody dials.

**Fix.** A node that starts with a known loss also dials, and so awaits, its successor in the roster. That ring reaches every member.

**Cost.** Up to one more neighbor, until the next restart.

**Tests.** The two tests `wiped_roster_nodes_` in `crates/protocol/tests/rules/restart.rs`. The second shows that removing a member ends the wait, as
`restored_nodes_sign_once_the_sentry_no_longer_lists_a_private_node_that_is_down` does for a private node.
