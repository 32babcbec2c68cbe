# Bug 418: a kill during a key's first start needed an import

**Found by** kills at each write of a first start ([the signing record](../signing-record.md#what-remains)).

**Symptom.** The key signed nothing until `key import --min-height 0`. A full disk had the same effect.

**Cause.** The start removed `KEYFILE.unused` before it created the record, so that no crash could leave a marker for a second record. A crash in between left neither.

**Fix.** The start renames the marker to a name with the inode identity of the record's lock file, creates the record, and removes that name before the key can sign.
Under that name the marker is valid only beside that lock file, so a start with another record directory cannot use it, which was the objection to creating the record first.

Kills at each `rename`, `fsync`, `fdatasync`, `unlink`, `pwrite64` and `ftruncate` before the record is open left a key without a record in 18 of 44 runs before, and in none of 46 after.

**What remains.** A marker with a second name, by a hard or symbolic link, must be emptied first, and so keeps the window.

**Test.** `an_unfinished_first_start_is_completed_only_in_its_own_record_directory` in `crates/relay/tests/node/signing_imports.rs`.
