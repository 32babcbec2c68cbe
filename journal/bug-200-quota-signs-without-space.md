# Bug 200: Under a full quota, blocks are signed but not stored

**Found by** a language model testing storage.

**Symptom.** With stalled finality and a quota of 200 MiB from a preloaded library, every publish beyond it got 507 with `signed: true`, without an earlier warning.
After a restart, a lone relay had those commitments and no witnesses.

**Cause.** `lower_observed_limit` records nothing if nothing can be evicted, `get_unfinalized_space` ignores that limit, and `probe_write` writes one byte.

**Not fixed.** No change was built. After a failed write, the probe could allocate the witness's length. An `unfinalized_limit_mib` below the quota avoids it.

**Tests.** The expected failure `reserves_no_space_after_pinned_bodies_have_filled_a_quota` in `crates/relay/src/storage/body_cache.rs`.
