# Bug 312: a failed read inflates the count of missing witnesses

**Found by** a language model that wrote none of the code, testing the changes to storage and archives.

**Symptom.** One failed range read of height 1 made an archive that starts at 100,001 report 100,000 missing witnesses for ever. No release had this.

**Cause.** The range's header counted as the oldest block, although nobody had signed it.

**Fix.** Heights without a block count from the oldest signed block or file on. The header alone counts once.

**Cost.** One more set of ranges.

**Test.** `header_without_a_commitment_below_the_oldest_block_is_one_missing_witness` in `crates/protocol/tests/rules/history.rs`.
