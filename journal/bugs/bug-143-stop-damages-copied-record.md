# Bug 143: A stop directly after a copy damaged the signing record

Found by a language model testing the fixes of storage and signing.

**Symptom.** A record was copied over that of a running signer, which was restarted within a second. The start failed with "it is
damaged".

**Cause.** `cp` writes into the open inode. When redb closes a file, it writes its own header and truncates it.

**Fix.** Before each write to a signing record, the header on disk is compared with the one that this process last wrote. If it
differs, nothing is written. A stop also merges the copy with the entries in memory.

The first version merged in a destructor, which did not always run before the process ended: its test failed 13 of 48 runs on two
busy cores. The stop now waits for the merge, for up to 3 s.

**Cost.** One small read per page that a commit reads or writes. A kill between the copy and the merge still loses the entries that the
operator has overwritten.

**Test.** `a_stop_directly_after_a_copy_keeps_the_entries_of_both_records` in `crates/relay/tests/node/signing_records.rs`.
