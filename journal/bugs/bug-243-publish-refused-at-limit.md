# Bug 243: a publish was refused at the limit although finality had not stalled

**Found by** two language models testing full stores on real processes.

**Symptom.** A new producer in an old network got one 507 while catch-up filled its store. So did a producer with current finality that reached
131,072 commitments between two timeouts. A retry succeeded.

**Cause.** The check of a publish knew neither the reserve of [bug 231](bug-231-catch-up-fills-store.md), nor that final entries can be removed at once.

**Fix.** A publish near the latest header may use the reserve, except at a height where catch-up has dropped a commitment. A store whose lowest entry is final is not full.

**Tests.** In `crates/commitment-store/tests/rules/`: `catch_up_that_fills_the_store_leaves_room_for_own_blocks` in `removed_choices.rs`, and
`final_commitments_at_the_limit_do_not_refuse_a_publish` in `retention.rs`.
