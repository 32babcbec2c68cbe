# Bug 328: a header's root is ignored at a final height

**Found by** a language model that wrote none of the code, testing the core.

**Symptom.** A range accepted the other side of an equivocation for good, or ended with `equivocated`, although its header stated the root.

**Cause.** Such a choice used to serve only peers. Ranges and imports now give it to the validator.

**Fix.** The root applies at every height.

**Cost.** None.

**Test.** `root_at_a_final_height_rejects_the_other_side_and_selects_its_own` in `crates/protocol/tests/rules/archives.rs`.
