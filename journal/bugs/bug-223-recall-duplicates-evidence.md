# Bug 223: each recall of a pruned equivocation added duplicate evidence

**Found by** a language model checking recorded histories of real processes.

**Symptom.** The evidence log listed one equivocation several times, each time with a new ID and event. The copies could displace other proofs.

**Cause.** Only the block's entry prevented a second record. A lookup recalls a pruned proof for 60 s, and each recall made a new entry.

**Fix.** The log ignores a proof if it has one for the same block and producer. Verdicts already had that check.

**Test.** `recall_of_a_pruned_equivocation_adds_no_second_evidence` in `crates/commitment-store/tests/rules/choices.rs`.
