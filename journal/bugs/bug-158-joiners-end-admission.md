# Bug 158: Joining nodes made all nodes refuse a removed node one version early

**Found by** a language model testing the fix of bug 81 on real processes.

**How it showed.** With versions numbered by date, one roster replaced one of four nodes by three. Within 4 s of the change, the removed node had no peer.

**Cause.** Across a gap in versions, a node drops a previous roster that most of its peers lack. The new nodes lacked it, and outvoted the old ones.

**Fix.** A peer that the previous roster omits, and that has no roster older than the active one, knows nothing of the history. It outvotes nobody
(`check_previous_roster` in `crates/roster-exchange/src/exchange.rs`).

The new nodes themselves refused the removed one too, because any roster older than their first counted as one that may have expired long ago.
That now applies only to `roster_file` (`insert_roster_file` in `crates/peers/src/rosters.rs`). One from a peer or the API becomes an unconfirmed
previous roster, which the older members' votes can end.

**Cost.** A restored node keeps its old `roster_file` as the previous roster until an older member connects. So does a joining node with an expired,
signed roster from a faulty peer.

**Tests.** `joining_nodes_do_not_end_the_previous_roster_at_older_members` in `crates/roster-exchange/tests/exchange/previous_roster.rs`, and
`joining_node_admits_a_removed_node_across_a_gap_in_versions` in `crates/peers/tests/rules/roster_history.rs`.
