# Bug 401: finality ended a wiped node's wait for a majority

**Found by** a language model that wrote none of the code, attacking the fix of [bug 396](bug-396-wiped-node-accepts-second-witness.md) on real processes.

**Symptom.** A wiped node whose validator had the block as final delivered a second witness within 10 s, while half of its peers were silent.

**Cause.** Readiness needed only the open heights, and then confirmed all final ones.

**Fix.** After a start without a completed catch-up, readiness waits for the majority at the first open height if there are old heights.

**Cost.** Such a node is unready for 30 s while half of its peers are silent, also after finality has passed its first header. It delivers new blocks meanwhile.

A view with finality and no header has no old heights. Counting final heights as old failed `wiped_node_joins_after_a_rollback_below_a_roster_change`:
most members of the earlier roster are gone there, so readiness would wait for the timeout. Such a node now becomes ready, and only its lookups of final blocks wait for the majority.

**Tests.** The two tests `finality_` in `crates/commitment-store/tests/rules/recovery_timeouts.rs`.
