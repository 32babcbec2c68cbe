# Bug 315: an archive does not count a height with over 16 blocks

**Found by** a language model that wrote none of the code, testing the changes to storage and archives.

**Symptom.** After 20 reorgs at one height during its outage, an archive lacked the final block and showed 0 missing witnesses.

**Cause.** The limit on the blocks that it fetches also hid them from the count.

**Fix.** Such a height counts as missing until its final header is posted, which also fetches the block.

**Cost.** That post is needed again after each start.

**Test.** `height_with_too_many_blocks_is_missing_until_its_final_header` in `crates/protocol/tests/rules/history.rs`.
