# Bug 395: a restored snapshot signed twice

**Open after a reboot.**

**Found by** a language model that wrote none of the code, testing the core on real processes. It is the rest of [bug 153](bug-153-second-restart-signs-again.md).

**Symptom.** A producer's files returned in place to their content before a publish. The only holder was down, and the key signed other bytes for that block.

**Cause.** All evidence of a restore was in files that a snapshot restores together.

**Fix.** Each signature first goes to a *boot marker* in `/dev/shm`. A start whose record lacks that block adds it, and closes the heights up to the highest one signed.

**Cost.** One symbolic link in memory for each signature. An ordinary restart is unchanged. The systemd unit no longer has `RemoveIPC`.

**Still open.** A reboot, another host or a new container has no marker. So has a key after an import with too low a `--min-height`, or one that is used elsewhere. A resumed memory snapshot has
an old one. [Silent holders](../silent-holders.md) shows that no rule covers these.

**Test.** In `crates/relay/tests/node/silent_holders.rs`: `restored_snapshot_signs_no_block_again_and_signs_the_next`, and the expected failures
`restored_snapshot_signs_no_block_again_after_a_reboot`, `resumed_memory_snapshot_signs_no_block_again` and `key_signs_no_block_again_after_an_import_with_too_low_a_height`.
