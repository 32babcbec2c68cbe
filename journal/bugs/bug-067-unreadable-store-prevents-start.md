# Bug 67: A `state.redb` with an unreadable block prevented every start

Found by two language models, one testing storage and one testing file systems.

**Symptom.** After a bit flipped on a btrfs device, each start exited with "Input/output error". On ext4 the file was rebuilt.

**Cause.** Only wrong content counted as damage. A file system with checksums, or a bad sector, returns an error instead.

**Fix.** If a read of the content fails twice with `EIO`, `EBADMSG` or `EUCLEAN`, the start renames the file and rebuilds it. Other
errors, such as a missing permission, still stop the start, and so does any error of a signing record. A running relay keeps
retrying, and its warning says that a restart rebuilds the file.

A related lead: a failed `statx` was taken for a removed lock file, so the relay conflicted with its own lock and exited. It is now an
I/O error, which is retried.

**Cost.** A device that fails two reads and then accepts the rename loses the node's own evidence to the renamed file.

**Tests.** `rebuilds_a_commitment_store_that_has_an_unreadable_block` in `crates/relay/tests/node/disk_faults.rs`, and
`does_not_take_a_failed_lookup_for_a_removal` in `crates/relay/src/storage/database/tests.rs`.
