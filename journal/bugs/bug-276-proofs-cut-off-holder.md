# Bug 276: pages of proofs made a wiped node give up on its honest holder

**Found by** a language model testing the fix of [bug 259](bug-259-known-commitments-cut-off-holder.md) on real processes.

**Symptom.** A producer had equivocated in 2,600 open blocks, and the only holder of a wiped node's choice had those proofs. The node delivered the second witness after 10.5 s.

**Cause.** Only announcements counted as a page's progress, and as free. A full page has 43 of them beside their proofs, fewer than the 64 that extend the wait. Proofs of
[dropped siblings](bug-257-dropped-siblings-cut-off-sentry.md) did not count either.

**Fix.** The two signatures of a proof count too, if the node has a proof for that block or drops siblings at its height. The limits for each peer count blocks.

**Cost.** Where a producer has equivocated or signed many siblings, the hostile pages of bugs 257 and 259 need a third of the blocks for the same delay, and escape the flood cap with three times the bytes.

**Tests.** `holder_with_a_long_history_of_proofs_is_awaited` in `crates/commitment-store/tests/rules/catch_up_delays.rs`, and `sentry_with_proofs_of_many_siblings_above_the_lost_choice_is_awaited` in `dropped_siblings.rs`.
