# Bug 517: a slow disk takes a relay beyond 512 MiB (open)

**Found by** a language model that wrote none of the code, testing the limits on real processes.

**Symptom.** With 60 MiB every 2 s and writes limited to 15 MiB/s, the peak is about 520 MiB.

**Cause.** `limit_queued_bytes` omits the body that is being written. It also runs only when a download completes, so the body that this download has evicted is not counted meanwhile.

**Fix.** None yet. Untried: count both against `QUEUED_BYTES_MAX`, which drops more writes.

**Test.** The expected failure `slow_disk_holds_at_most_128_mib_beside_the_memory_cache` in `crates/body-store/tests/body_queue.rs` shows the first cause, with exactly 180 MiB. The second has no test.
