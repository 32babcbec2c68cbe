# Bug 402: the boot marker could be missing without a warning

**Found by** a language model that wrote none of the code, attacking the fix of [bug 395](bug-395-restored-snapshot-signs-twice.md) on real processes.

**Symptom.** With `/dev/shm` full, a restored snapshot signed again without a reboot, and nothing had warned.

**Cause.** Only a new signature wrote the marker, and a failure was logged at the level `debug`.

**Fix.** Opening a record writes the marker, with the highest entry unless the marker is as recent. That covers an upgrade and an import.
A failure is a warning in the log and in a relay's `status`, until a write succeeds.

A warning did not prevent the signature. So the marker is now the target of a symbolic link, which tmpfs keeps in the inode below 128 bytes, and a full `/dev/shm` does not matter.
Refusing to sign was rejected: any local user can fill that directory, and would stop the producer.

**Still open.** The key signs although `/dev/shm` is missing, read-only or out of inodes, because such a host could otherwise not produce. That is the state of bug 395 after a reboot.

**Test.** `failed_boot_marker_is_a_warning_and_the_next_start_writes_it` in `crates/relay/src/storage/signing/record_tests.rs`, and
`test_restored_snapshot_signs_no_block_again` in `tests/test_boot_marker.py`, whose case `read_only` is an expected failure.
