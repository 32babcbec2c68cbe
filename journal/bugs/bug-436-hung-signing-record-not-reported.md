# Bug 436: A signing record whose file system hung had no warning

Found by a language model that wrote none of the code, testing the HTTP API and embedding.

**Symptom.** Every publish hung or got `signer_unavailable`, while `/readyz` was 200 and `status` had no warning.

**Cause.** Only a commit was timed. The periodic refresh hung in `statx` with the file's lock held, so no commit began. A block that waited for that lock also counted as unsigned.

**Fix.** Each hold of the lock is timed, and a block counts as possibly signed from before its wait.

**Cost.** None.

**Test.** `refresh_that_hangs_is_reported_and_a_waiting_block_counts_as_signed` in `crates/relay/src/storage/signing/record_tests.rs`.
