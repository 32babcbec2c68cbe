# Bug 226: A cache that had filled a quota prevented every start

**Found by** a language model testing storage.

**Symptom.** Under a btrfs quota of 300 MiB, with 264 MiB of final witnesses, each start exited with `Disk quota exceeded`. A small or shared
disk did the same. A running relay whose commit got ENOSPC stopped accepting commitments, although it could have evicted.

**Cause.** A start copies `state.redb` and the signing records before it opens the disk cache, and nothing evicted for those copies.
The fix of bug 167 evicted for a commit only after EDQUOT.

**Fix.** If a start or `finality reset` finds no space, it removes the oldest witnesses that are cached or final, and tries again with
twice as many each time. It does so only on their own file system. `config check` passes if such witnesses are larger than the store.
A commit evicts after ENOSPC too.

**Cost.** Another process that keeps filling the disk empties the cache.

**Tests.** `evicts_final_witnesses_for_a_start_or_a_reset_on_a_full_disk` and `evicts_final_witnesses_for_a_commit_on_a_full_disk` in
`crates/relay/tests/node/disk_faults.rs`. They mount a tmpfs, which needs root.

**Open.** If `state.redb` is damaged or lost, finality is unknown, so a start evicts no own witness, and exits if that is all it could evict.
The finality in a signing record is no safe substitute: a reset may have missed that record, and the eviction would then lose a published
witness. `evicts_final_witnesses_for_a_damaged_store_on_a_full_disk` in `crates/relay/tests/node/disk_faults.rs` is the expected failure.
