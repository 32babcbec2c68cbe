# Bug 433: A crash between two records lost the evidence of an equivocation

Found by a language model that wrote none of the code, testing the core on real processes.

**Symptom.** After a SIGKILL, a relay never listed a proof that all of its peers had.

**Cause.** The proof's record preceded that of its evidence, and they could get separate commits. The next process knew the proof, and so ignored further copies.

**Fix.** The evidence is queued first. After a crash between the two, the proof arrives again, and the log ignores its second item.
Adding missing items at a start was rejected: it cannot tell them from those that the full log has removed, and would displace others at every start.

**Cost.** None.

**Test.** `crash_after_any_record_of_a_proof_loses_no_evidence` in `crates/commitment-store/tests/rules/choices.rs`.
