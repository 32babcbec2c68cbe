# Bug 201: A brief excess of a quota shrinks the disk cache for an hour

**Found by** a language model testing storage.

**Symptom.** Another file filled the quota during two publishes. Of 20 later witnesses, which fit, the disk kept one, without a warning in `status`.

**Cause.** Since the fix of bug 167, each failed write lowers `observed_limit`, without a floor. Only an hour or a restart raises it.

**Not fixed.** No change was built. The limit could grow after successful writes.

**Tests.** The expected failure `regains_its_size_after_a_brief_excess_of_a_quota` in `crates/relay/src/storage/body_cache.rs`.
