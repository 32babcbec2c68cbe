# Bug 226: A cache that had filled a quota prevented every start

**Found by** a language model testing storage.

**Symptom.** Under a btrfs quota of 300 MiB, with 264 MiB of final witnesses, each start exited with `Disk quota exceeded`. A small or shared
disk did the same. A running relay whose commit got ENOSPC stopped accepting commitments, although it could have evicted.

**Cause.** A start copies `state.redb` and the signing records before it opens the disk cache, and nothing evicted for those copies.
The fix of bug 167 evicted for a commit only after EDQUOT.

**Fix.** If a start or `finality reset` finds no space, it removes the oldest witnesses that are cached or final, and tries again with
twice as many each time. It does so only on their own file system. `config check` passes if such witnesses are larger than the store.
A commit evicts after ENOSPC too.

If `state.redb` is damaged or lost, finality comes from the file `last-final`. It names the newest own witness that is final, and so covers those that were
stored earlier at or below its height. It counts only while that witness exists, and `finality reset` removes it.

**Rejected.** The finality in a signing record: a reset may have missed that record, and the eviction would then lose a published witness.

**Cost.** Another process that keeps filling the disk empties the cache. A producer rewrites `last-final` at most every 5 s, and at a stop. After a crash
that also loses the store, the witnesses that became final since then count as not final.

**Tests.** The three `evicts_final_witnesses_` tests and `evicts_no_witness_above_a_reset_for_a_lost_store` in
`crates/relay/tests/node/disk_faults.rs`. They mount a tmpfs, which needs root.
