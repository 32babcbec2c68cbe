# Bug 352: nodes that dial and then fail use up the dials for searches

**Found by** a language model, while it listed [what a peer can influence](../influence-of-peers.md).

**Symptom.** A search for a missing witness or commitment dials nobody.

**Cause.** Each roster node that let a request become overdue was replaced by a dial, also if it had dialed on its own initiative. Searches share that budget of two dials a second, which 120 nodes can use up.

**Fix.** Such replacements stop when half of the budget is used.

**Cost.** After a mass failure, a node replaces its own neighbors first.

**Test.** `failures_of_nodes_that_dialed_leave_dials_for_a_search` in `crates/strategy/tests/swarm.rs`.
