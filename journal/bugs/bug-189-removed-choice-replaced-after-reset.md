# Bug 189: after a reset, a removed choice could be replaced despite its tombstone

**Found by** a language model listing the state that a reset affects. Reproduced in virtual time.

**Symptom.** After a reset of over 1,024 heights, a node accepted a second witness for a block.

**Cause.** Two paths ignored the tombstone. A choice that returned during catch-up was tentative, so a conflict discarded it, and the
validator could pin the other side. And the own file of a rejected commitment became a choice after catch-up.

**Fix.** A commitment that matches its tombstone is final at once. An own file that contradicts one is ignored.

**Tests.** `removed_choice_that_returns_after_a_reset_permits_no_pin_of_another_side` and
`own_file_does_not_replace_a_removed_choice_after_a_reset` in `crates/commitment-store/tests/rules/retention.rs`.
