# Bug 34: Replacement neighbors were closed after 60 s, even if they were the only peers

**Found by** a language model testing delivery.

**How it showed.** A partition left a producer 2 reachable nodes of 59. It found them at once, closed them after 60 s, and its remaining blocks reached nobody.

**Cause.** Extra neighbors expired unconditionally. The failed neighbors got no new replacement, because a peer is replaced at its first
failure only, and each failed dial renewed that mark. Four more paths ended the same way:

- newer extra neighbors displaced the oldest;
- one late reply removed an extra neighbor;
- a roster change discarded all of them;
- a failure got no replacement, then or later, if the budget of additions or the candidates of its region were exhausted.

**Fix.** In `crates/strategy/src/swarm.rs`, one connected extra neighbor for each failing neighbor, up to 16, is required. It does not expire, is not
displaced, and passes to the next roster's strategy. A slow one stays while the node has fewer than three others. While fewer than half of its
neighbors are usable, a node keeps trying further nodes, the regions in turn.

**Cost.** A replacement stays connected for as long as the fault lasts. A node that is cut off dials two more nodes a second.

**Test.** `only_reachable_nodes_are_found_and_kept` in `crates/strategy/tests/swarm.rs`.
