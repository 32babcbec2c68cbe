# Bug 535: a slow disk loses a retained witness permanently

**Found by** a language model that wrote none of the code, testing the fixes of storage.

**Symptom.** After 22 s at 15 MiB/s, under 60 MiB every 2 s, a relay with `retention_blocks` had no file for one height, and no warning.

**Cause.** The write queue drops a write beyond its limit, and the repair downloaded only own bodies. The fixes of bugs 516 and 517 lowered that limit; 0.5.0 needed a longer slowdown. A crash lost the queue too.

**Fix.** A second repair queue downloads each retained body that has no file, while no writes are backlogged, and `status` warns until it is empty. After a start it gets the accepted commitments
of the node's share that have no file, from the oldest file on, so it needs no record of its own. A larger write queue was rejected: it only postpones the loss, and exceeds the memory limit.
An archive's backfill was rejected: it would fetch again whatever `disk_cache_mib` evicts.

**Cost.** At most one download every 2 s. A witness that no node holds causes searches, at intervals that double to an hour, and a warning until it expires. A witness that every other node
has evicted before the disk recovers stays lost. Nothing below the oldest file is fetched after a crash, because it cannot be told from an eviction.

**Test.** `dropped_write_of_a_retained_body_is_demanded_and_reported_until_it_expires` in `crates/body-store/tests/body_queue.rs`, and `retention_fetches_a_final_witness_that_a_crash_has_left_unwritten` in `crates/relay/tests/node/history.rs`.
