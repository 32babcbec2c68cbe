# Bug 307: Another program took the reserve of a signed publish

**Found by** a language model that wrote none of the code, in the final check of 0.5.0.

**Symptom.** Beside a program that refilled the disk, 13 of 2,580 refusals came after the signature.

**Cause.** The reserve's blocks were released, and allocated again by the write.

**Fix.** The unnamed reserve is linked as the partial file, and overwritten. That needs `O_TMPFILE`, and no second own body in progress. Otherwise the race remains, as it does for the commitment's record.

**Cost.** None.

**Test.** `stores_a_witness_although_another_program_takes_all_space_that_is_released` in `crates/relay/tests/node/disk_quotas.rs`.
