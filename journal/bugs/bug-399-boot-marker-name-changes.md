# Bug 399: the boot marker of a new record had another name

**Found by** a language model that wrote none of the code, attacking the fix of [bug 395](bug-395-restored-snapshot-signs-twice.md) on real processes.

**Symptom.** With a symbolic link or `..` in `signing_record_directory`, a restored snapshot signed again without a reboot, if the relay had run since the start that created the record.

**Cause.** The name hashes the record's path, which was canonical only if the record existed at the start.

**Fix.** The name uses the canonical directory. The key and `chain_id` alone were rejected: test networks on one host share both.

**Cost.** One `realpath` for each signature, not timed. A snapshot that is mounted at another path is still not recognized.

**Test.** `boot_marker_of_a_new_record_is_found_through_a_link_or_a_parent_directory` in `crates/relay/src/storage/signing/record_tests.rs`.
