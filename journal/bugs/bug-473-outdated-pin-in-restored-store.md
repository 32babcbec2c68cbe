# Bug 473: an outdated pin or root in a restored store made a second choice

**Found by** a language model that wrote none of the code, as a lead from the code of restored roots. Rule tests reproduced it.

**Symptom.** A backup had a pin whose side had not arrived, and which the validator corrected later. The restored relay accepted that side.
An outdated header root did the same after one more restart.

**Cause.** A restored pin applied without any check. A restored root was distrusted only in the first start, because catch-up clears `DataLost`.

**Fix.** A start with a copy deletes the records of each pin and unfinalized root that has no choice (`remove_outdated_selections`).
The root stays in memory, where it only rejects other commitments. A new post stores it again.

**Cost.** After a restore, such a block is `equivocated` until the validator repeats its pin. One record for each such header.

**Tests.** `pin_in_a_copy_of_the_store_selects_no_side` and `root_in_a_copy_of_the_store_selects_no_side_after_a_further_restart`
in `crates/commitment-store/tests/rules/header_roots.rs`.
