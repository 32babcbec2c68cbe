# Bug 92: Without a free inode, the cache evicted nothing

Found by a language model testing the operator's procedures.

**Symptom.** Each publish got 507 with `signed: true` beside 27 evictable files, and a restart failed.

**Cause.** The cache measured only free bytes.

**Fix.** A write also evicts to leave 16 inodes, or a tenth of all, for the stores. If no file can be created and none can be evicted,
a publish is refused before its signature.

**Cost.** None.

**Test.** `evicts_for_inodes_as_for_bytes` in `crates/relay/src/storage/body_cache.rs`.
