# Bug 233: the paging timeout cut off the only peer that knew a lost choice

**Found by** a language model testing the fix of [bug 180](bug-180-wiped-node-far-behind.md) on real processes.

**Symptom.** A wiped node delivered the other side of block 1, which three ready peers had. Its fourth peer had the first side among 39,000 tombstones,
and was still sending them.

**Cause.** Beside three ready peers, a peer that sends pages was awaited for only 10 s, even if every page had new commitments.

**Fix.** A node waits for as long as the pages bring new commitments.

**Failed attempt.** The first fix applied only to an empty or restored store, so that no producer could prolong an ordinary restart. An unrecognized
[snapshot](bug-012-private-peers-not-awaited.md) still took the other side.

**Cost.** A hostile producer can delay the readiness of a neighbor that starts: [bug 237](bug-237-hostile-pages-prolong-catch-up.md).

**Tests.** The two tests `_waits_for_all_pages_of_a_long_history_beside_three_ready_peers` in `crates/commitment-store/tests/rules/removed_choices.rs`.
