# Bug 207: An intact signing record was refused as damaged after a rename

**Found by** a language model testing the operator's procedures.

**How it showed.** After a key rotation, the new key and its record got the old key's file names. The start failed with "its last commit
is 7, but 24 was confirmed".

**Cause.** The old record's `.lock` file had stayed, and its sequence number was compared with an unrelated database.

**Fix.** A signing record has a random `database_id`, which its lock file repeats. The lock file of another database is ignored. A record
without an ID is still compared, because a file that has lost its first commit has none.

**Cost.** One value in store format 2, and 16 bytes in a lock file. A record of format 1 must be opened once before such a rename, or be moved with its lock file.

**Tests.** `a_key_and_its_record_take_the_file_names_of_a_retired_key` in `crates/relay/tests/node/signing_records.rs`, and
`compares_a_guarded_file_only_with_its_own_lock_file` in `crates/relay/src/storage/database/tests.rs`.
