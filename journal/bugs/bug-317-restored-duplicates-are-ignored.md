# Bug 317: an archive ignores the second file of a witness

**Found by** a language model that wrote none of the code, testing the changes to storage and archives.

**Symptom.** After a restore beside witnesses that the archive had fetched again, each had two files for ever. If the newer was damaged, the intact one was never read.

**Cause.** The start indexed one file, could not delete the other unverified, and forgot it.

**Fix.** The start lists the duplicates. The scan, or the repair after a failed read, verifies the indexed file, replaces it from a duplicate if necessary, and then deletes the duplicates.

**Cost.** One read and one sync of each such witness. Duplicates do not count toward `disk_cache_mib` until then, and stay if no copy is intact.

**Test.** `archive_keeps_the_intact_one_of_two_files_of_a_body` in `crates/body-store/tests/body_queue.rs`.
