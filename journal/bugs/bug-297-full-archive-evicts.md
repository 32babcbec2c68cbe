# Bug 297: A full archive evicted for its store, publishes and replicas

**Found by** a language model that wrote none of the code, testing storage.

**Symptom.** An archive with a standby key evicted like a cache. On a full disk with a snapshot, one start deleted all 100 witnesses.

**Cause.** Own writes and the store were exempt from the rule that an archive evicts nothing.

**Fix.** No eviction is permitted at an archive. It holds `state.redb.reserve` for the copy that a start or a failed commit writes, stops storing if it cannot, and refuses a publish before it signs.

**Cost.** 1.25 times the size of `state.redb` on disk. A full archive signs nothing, and does not start if another program has also taken the released reserve.

**Test.** `full_archive_evicts_nothing_and_starts_from_its_reserve` in `crates/relay/tests/node/archive_files.rs`.
