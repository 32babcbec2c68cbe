# Bug 233: the paging timeout cut off the only peer that knew a lost choice

**Found by** a language model testing the fix of [bug 180](bug-180-wiped-node-far-behind.md) on real processes.

**Symptom.** A wiped node delivered the other side of block 1, which three ready peers had. Its fourth peer had the first side among 39,000 tombstones,
and was still sending them.

**Cause.** Beside three ready peers, a peer that sends pages was awaited for only 10 s, even if every page had new commitments.

**Fix.** At the heights that a node has yet to recover from an empty or restored store, it waits for as long as the pages bring new commitments.

**Limit.** A node with an intact store keeps the timeout, so that no producer can prolong an ordinary restart. That includes an unrecognized
[snapshot](bug-012-private-peers-not-awaited.md).

**Cost.** A hostile producer can delay a new or wiped neighbor by 1 s for every 32 commitments that it can sign, or 11 s for a turn of 90 heights.
At a sentry without headers, which admits 1,024 blocks for each height, that is up to 48 minutes. A node with fewer than three ready peers already had this cost.

**Test.** `wiped_node_waits_for_all_pages_of_a_long_history_beside_three_ready_peers` in `crates/commitment-store/tests/rules/removed_choices.rs`.
