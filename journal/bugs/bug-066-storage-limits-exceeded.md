# Bug 66: Two limits on stored bytes did not hold

Found by a language model testing storage.

**Symptom.** With `unfinalized_limit_mib = 10`, up to eight concurrent witnesses of 6 MiB were signed and stored. After a restart with
`disk_cache_mib = 0`, every cached file remained.

**Cause.** A publish checked the space without reserving it. Only a write evicted, and at 0 nothing is written.

**Fix.** A publish checks and reserves its space under one lock, and releases the reservation when it ends. Concurrent publishes of the
same bytes count once. A start removes what exceeds `disk_cache_mib`, except own witnesses that are not final.

**Cost.** None.

**Tests.** `crates/relay/tests/node/disk_faults.rs`: `concurrent_publishes_stay_within_the_unfinalized_limit` and
`applies_a_lowered_disk_cache_limit_at_the_start`.
