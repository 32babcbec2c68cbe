# Bug 201: A brief excess of a quota shrinks the disk cache for an hour

**Found by** a language model testing storage.

**Symptom.** Another file filled the quota during two publishes. Of 20 later witnesses, which fit, the disk kept one, without a warning in `status`.

**Cause.** Since the fix of bug 167, each failed write lowered `observed_limit`, without a floor. Only an hour or a restart raised it.

**Fix.** The limit no longer expires. Before it evicts or refuses a witness, a probe (bug 200) tries to allocate that witness and a reserve,
and raises the limit if it succeeds. Without `fallocate`, the limit is removed instead of an eviction, and the next failed write sets it again.

**Cost.** At a full quota, one failed allocation per write. Without `fallocate`, one write is repeated for each tenth of the cache, or 256 MiB.

**Tests.** `regains_its_size_after_a_brief_excess_of_a_quota` in `crates/relay/src/storage/body_cache.rs`, and
`fills_a_quota_again_after_another_file_has_exceeded_it` in `crates/relay/src/storage/disk_quota.rs`.
