# Bug 299: A restored backup of the store was set aside as damaged

**Found by** a language model that wrote none of the code, testing storage and operations.

**Symptom.** Beside the newer `state.redb.lock`, the intact backup was renamed, and the archive started empty. `config check` passed.

**Cause.** The comparison with the lock file preceded the check for a copy.

**Fix.** A copy of the commitment store may be older than its lock file. It is marked as outdated, like any copy. `config check` warns of a store that a start would set aside.

**Cost.** None.

**Test.** `backup_of_the_store_is_used_beside_a_newer_lock_file` in `crates/relay/tests/node/archive_files.rs`.
