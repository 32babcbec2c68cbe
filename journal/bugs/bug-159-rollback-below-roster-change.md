# Bug 159: a rollback below a large roster change stops the network

**Found by** a language model testing the fixes to rosters. No release had it.

**Symptom.** A roster had removed half of the nodes, or moved all addresses. After `finality reset` to a height before it, no node became
ready.

**Cause.** Since the fix of bug 68 the old roster is active again, so its stopped nodes count as voters and its addresses are dialed.

**Fix.** The reset stores the version that was active. Until a newer one takes effect, that roster, or the one that cancels it, determines
neighbors, voters and addresses (`get_deployed` in `crates/peers/src/rosters.rs`). Limits and admission still follow the heights, so a removed
node that runs again is served.

**Rejected.** Dropping the old roster at the reset would make the next pending one apply at once, which is bug 68.

**Cost.** To move hosts back to their old addresses after a rollback takes a new roster.

**Tests.** `network_starts_after_a_rollback_below_the_removal_of_half_of_its_nodes` and `..._below_a_change_of_all_addresses` in
`crates/protocol/tests/rules/restart.rs`. A node that is wiped after the rollback lacks the stored version, and joins through the peers that
dial it: `wiped_node_joins_after_a_rollback_below_a_roster_change`.
