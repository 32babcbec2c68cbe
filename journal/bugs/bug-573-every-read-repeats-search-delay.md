# Bug 573: every read repeats the search delay

**Found by** a language model that wrote none of the code, testing the fix of [bug 570](bug-570-stalled-read-recruits-roster.md).

**Symptom.** With a failed path to the only holder, each witness took 8 s, so the reader never caught up.

**Cause.** The delay began anew for each commitment.

**Fix.** For 15 s after a search that found its witness, that member's requests start a search at once, if it has no chunk. Eight witnesses take 8.7 s, or 15.6 s as a range with 60,000 KiB each (one machine, one run each).

**Cost.** While that member catches up, its neighbors download every witness for which it stalls without a chunk, as in 0.5.0.

**Test.** `only_the_first_read_through_a_neighbor_waits_for_the_search_delay` in `crates/protocol/tests/rules/rare_witnesses.rs`.
