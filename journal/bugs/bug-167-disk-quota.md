# Bug 167: A disk quota stopped the relay, although it could evict

**Found by** a language model testing storage.

**Symptom.** Once the cache had filled a quota below `disk_cache_mib`, every write failed, and publishes got 507.

**Cause.** Eviction relied on `statvfs`, which does not show user or group quotas. A failed write evicted nothing.

**Fix.** A body's write that gets EDQUOT or ENOSPC takes the present size as a limit, evicts down to a reserve below it, and is repeated up to three times.
EDQUOT from the commitment store, or from the probe before a signature, evicts too. The limit expires after an hour, because a quota can be raised.

**Cost.** Under a quota, one write an hour fails and is repeated. A spurious error evicts cached witnesses. A failed write of the signing record evicts nothing by itself.

**Tests.** `evicts_for_a_publish_that_exceeds_an_unreported_limit` in `crates/relay/tests/node/own_bodies.rs`. It uses ENOSPC from `/dev/full`.
With a preloaded library that returns EDQUOT above 100 MiB, 12 of 30 publishes of 8 MiB succeeded before the fix, and all after it. No kernel quota was tried.
