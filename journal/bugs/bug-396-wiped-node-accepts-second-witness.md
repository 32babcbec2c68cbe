# Bug 396: a wiped node delivered a second witness while its holder was paused

**Open if most peers have missed the block.**

**Found by** a language model that wrote none of the code, testing the core on real processes.

**Symptom.** A reader lost its store. One of its two peers had its side of an equivocation, and was paused. After 1 s the reader delivered the other side.

**Cause.** One ready peer and one second were enough at every height.

**Fix.** After an empty or restored store, the heights up to the highest header of the start need replies from over half of the voters, or 30 s. A witness is delivered only after its header,
so those are all that the validator can have read.

**Cost.** While half of its peers are silent, such a node delays those blocks, its readiness, and so its reads of final blocks, by 30 s. Later blocks, headers with roots and restarts with an intact store do not wait.

**Still open.** The holders are silent for longer, or are a minority, or the store is a snapshot that looks intact. See [Silent holders](../silent-holders.md).

**Test.** `wiped_node_waits_for_a_majority_below_its_headers_and_not_above_them` in `crates/commitment-store/tests/rules/recovery_timeouts.rs`. In `crates/relay/tests/node/silent_holders.rs`:
`wiped_node_delivers_no_second_witness_while_half_of_its_peers_are_silent`, and the expected failure `wiped_node_delivers_no_second_witness_that_most_of_its_peers_have_missed`.
