# Bug 517: a slow disk took a relay beyond 512 MiB

**Found by** a language model that wrote none of the code, testing the limits on real processes.

**Symptom.** With 60 MiB every 2 s and writes limited to 15 MiB/s, the peak was about 520 MiB.

**Cause.** `limit_queued_bytes` omitted the body that was being written. It also ran only when a download completed, so the body that this download had evicted was not counted meanwhile.

**Fix.** It counts the running write, runs after each eviction, and takes its limit from [the memory budget](../memory-budget.md). It drops an own body last. The peak is 398 MiB.

**Cost.** A disk that stays too slow loses its first write sooner: 3 of 16 writes were dropped, against 2.

**Test.** `slow_disk_holds_at_most_128_mib_beside_the_memory_cache_and_drops_an_own_body_last` in `crates/body-store/tests/body_queue.rs`. The call after an eviction has no test of its own.
