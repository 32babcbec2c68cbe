# Bug 314: an archive counts a side of an equivocation as complete

**Found by** a language model that wrote none of the code, testing the changes to storage and archives.

**Symptom.** An archive that was down when the chain finalized the other side had the proof, and showed 0 missing witnesses.

**Cause.** Any accepted commitment with a file counted as stored.

**Fix.** A final height counts as missing while a stored block has a proof without a pin or a root, unless a final header names another block.

**Cost.** Each such equivocation needs a post of the root, also if the archive has the right side. Until then it serves the side that it has accepted, like any relay.
If the root names the other side, the witness stays missing there: P1 forbids a node to replace an accepted commitment.
No safe fix exists at that node: P1 also forbids it to cache the other side beside the accepted one, and an archive that accepted nothing before finality could relay no live block.

**Test.** `stored_side_of_an_equivocation_is_missing_until_a_root_decides` in `crates/protocol/tests/rules/history.rs`, and there the expected failure `archive_stores_the_final_side_of_an_equivocation_after_it_has_accepted_the_other`.
