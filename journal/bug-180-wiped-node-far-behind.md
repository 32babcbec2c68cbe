# Bug 180: a wiped node far behind took the side that was recalled first

**Found by** a language model testing the operator's procedures on real processes.

**Symptom.** A private node lost its disk. Its two sentries had kept different sides of a block, and had removed both, 2,000 heights later. Its
validator read the block again, and got the other side.

**Cause.** Catch-up does not cover removed commitments. The height was not final at the node, so it accepted the first answer to its lookup.

**Fix.** If a node has started with a known loss and a peer reports the height as final, it collects the sides for a whole round, also those from
reconciliation. It accepts one only if no peer's digest contradicts it.

**Still open.** A peer that announces the other side unasked, or denies its finality, is believed, and a further restart lifts the guard. To refuse
that announcement, catch-up would have to report the removed heights. Such a report has no proof, so one peer could keep the node from every live
block. That was not built. What remains to try is the median of the chosen peers' reports, stored, with a lookup before every choice below it.

A new disk without the start marker has no guard at all, even among honest peers, because the node cannot tell it from a first start. The expected
failure is `node_with_a_new_disk_far_behind_does_not_take_the_side_that_is_recalled_first`.

**Cost.** A false digest keeps such a node from reading a block that is final at all of its peers, until it restarts.

**Tests.** `wiped_node_far_behind_does_not_take_the_side_that_is_recalled_first` and the expected failure
`wiped_node_far_behind_does_not_take_an_announced_side_against_a_tombstone` in `crates/commitment-store/tests/rules/recovery.rs`.
