# Bug 510: an archive reports 0 missing without the final block (open)

**Found by** a language model, reasoning about its own fix of [bug 320](bug-320-archive-skips-final-blocks.md). One that wrote none of the code then showed it on real processes.

**Symptom.** The archive and most of its peers were down during a reorg, and the holders of the final block are down now. `missing_witness_count` is 0 until a holder connects. The archive then fetches the block.

**Cause.** A peer with an intact store votes in the [survey](../archive-survey.md) for heights that became final during its own outage, and the abandoned block counts for its height.

**Fix.** None yet. Untried: a peer abstains at the heights that it has missed.

**Test.** The expected failure `archive_reports_no_zero_while_most_peers_have_missed_the_same_reorg` in `crates/protocol/tests/rules/archives.rs`.
