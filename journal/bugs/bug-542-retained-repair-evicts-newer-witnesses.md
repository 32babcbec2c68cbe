# Bug 542: a restart replaces the newest retained witnesses with evicted ones

**Found by** a language model that wrote none of the code, testing the fix of [bug 535](bug-535-slow-disk-loses-retained-witness.md). No release had it.

**Symptom.** A relay with `retention_blocks` and a full cache had heights 1 and 27 to 40, none final. After a restart it evicted 27 to 40 to fetch lower ones.

**Cause.** The scan after a start begins at the oldest file, here a pinned own one, so it took evictions for lost writes. The guard against evicting a later height applied only if that was final.

**Fix.** A repair ends if the cache is full and would next evict a higher height, final or not. The scan is unchanged, because the guard ends each such entry without a download.

**Cost.** A full cache does not fetch a lost witness below the one that it evicts next. `status` may warn briefly after such a start.

**Test.** `repair_of_a_retained_body_evicts_no_later_one_that_is_not_final` in `crates/body-store/tests/body_queue.rs`.
