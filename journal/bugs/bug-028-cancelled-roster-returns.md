# Bug 28: A cancelled roster returned, and admitted a revoked identity

**Found by** a language model testing the operator's procedures.

**How it showed.** Version 2 added an identity from height 8, and version 3 cancelled that from height 3. After height 8, a SIGHUP at a node with
version 2 as its `roster_file` admitted the identity. Other nodes then took version 2 from that node.

**Cause.** A roster that arrived after its successor became the previous one as soon as its height had passed, whether or not it had ever applied.

**Fix.** Such a roster is ignored if a newer one could have cancelled it, that is, if the newer one's `effective_height` is not higher
(`may_cancel` in `crates/peers/src/rosters.rs`). Two other orders had the same effect:

- A new node's pending `roster_file` counted as started, so it could not be cancelled. Now it can.
- A node that gets version 2 after its height and before version 3 cannot know that it was cancelled. Its peers now show that, as for bug 81.

A stored list of cancelled versions was rejected unbuilt: a node that never saw version 2 would still take it from any peer, since its signatures stay valid.

**Cost.** A roster that did apply, but arrives after a successor with the same or a lower `effective_height`, does not become that node's previous roster.

**Tests.** `cancelled_roster_does_not_return_after_its_height` and `pending_roster_file_of_a_new_node_can_be_cancelled` in
`crates/peers/tests/rules/roster_history.rs`; `node_that_got_a_cancelled_roster_after_its_height_drops_it` in `crates/roster-exchange/tests/exchange/previous_roster.rs`.
