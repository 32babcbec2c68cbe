# Bug 199: The repair of a removed directory marked publishes as replicas

**Found by** a language model testing storage.

**Symptom.** After `bodies` was removed under a running producer, its files returned as `.replica.own`. At `unfinalized_limit_mib`, a reorg then evicted confirmed witnesses.

**Cause.** Missing files left the index, so the repair found no previous source.

**Fix.** The index remembers a pinned entry whose file is missing until its height is final. A restart before the repair still loses the mark.

**Tests.** `repair_of_a_missing_file_keeps_its_published_mark` in `crates/relay/src/storage/body_cache.rs`.
