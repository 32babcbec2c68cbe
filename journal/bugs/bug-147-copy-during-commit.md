# Bug 147: A record that was copied to a signer during a commit was ignored

Found by a language model testing the fixes of storage and signing.

**Symptom.** In 5 of 50 copies over the record of a busy signer, other bytes for a block of the copied record got 200.

**Cause.** The commit wrote over the copy, and then took the file's modification time for its own.

**Fix.** The header comparison of bug 143 also follows each read and fsync, and precedes each signature. A commit that meets a copy
fails and leaves it intact, and the next attempt merges it.

**Cost.** That one publish gets a retryable error. `cp` takes no lock, so it can still run between one comparison and its write. `mv`
has no such window, and the manual says to move a record.

**Test.** `a_commit_neither_damages_nor_hides_a_copy_over_a_guarded_file` in `crates/relay/src/storage/database/tests.rs`.
