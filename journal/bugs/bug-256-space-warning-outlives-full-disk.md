# Bug 256: The space warning outlived a full disk

**Found by** a language model testing storage. The fix of bug 226 caused it, so no release had it.

**Symptom.** Another process filled a small disk during a commit, and then freed it. While finality stalled, `status` kept warning that the witnesses
occupied "30 MiB of the 30 MiB" that the disk allows, although each publish succeeded.

**Cause.** Every write without space lowered the limit that stands for a quota. A publish raises that limit only by its own size, and the probe that
ends the warning needs `fallocate` and twice its length free.

**Fix.** A shortage that `statvfs` reports still evicts, and lowers no limit. The relay measures the file system every 5 s and before each write.

**Test.** `ends_the_warning_when_a_full_file_system_has_space_again` in `crates/relay/src/storage/disk_quota.rs`.
