# One budget for the heap and the witnesses

**Problem.** Each part of a relay's memory had its own limit, and their sum exceeded the documented 512 MiB: behind a slow disk
([517](bugs/bug-517-slow-disk-exceeds-memory.md)) and after a long catch-up ([516](bugs/bug-516-long-catch-up-exceeds-memory.md)).
A third guaranteed body ([273](bugs/bug-273-live-blocks-evict-slow-fetch.md)) would have added to it.

**Measurement.** Under heaptrack, a catch-up on 30,000 blocks had 49 MB of live heap at its peak, or 1.6 KiB a block: the store's entries 17 MB, headers 9,
queued actions 7. The resident heap is about twice that. So half of it is free pages and fragments in glibc's arenas, and no single allocation is the cause.

| Option | Result |
|---|---|
| Estimate the heap from the counts of commitments and headers | Not built. It would be wrong by that factor of two, and miss JSON bodies, peers and queued records |
| A counting allocator | Not built. It sees no fragmentation, and a library cannot choose the allocator |
| `MADV_FREE` on the pool's unused slabs | Not built. It frees nothing of a full cache |
| **Measure the resident heap, and give the witnesses the rest** | 90,000 blocks: 650 to 468 MiB. A slow disk: 516 to 398, mostly from counting the queue correctly |

**Design** (`crates/relay/src/api/memory_budget.rs`). The total is `memory_cache_mib` and 256 MiB, of which 48 are for the code and for growth between two measurements.
A thread reads `/proc/self/statm` every 10 to 250 ms, depending on the free part. As the heap or the imports grow, the write queue shrinks from 128 to 64 MiB,
and then the cache to half of its size. The pool unmaps what they no longer need. A heap above 96 MiB is trimmed, for at most 0.5% of the time.

**Under a real limit.** A producer in a cgroup of 512 MiB caught up on 125,000 unfinalized blocks, read six witnesses of 60 MiB, restarted, and read six more (one loaded machine).

| Build | Peak resident MiB of each run: catch-up, restart |
|---|---|
| Without the budget | 522, killed for lack of memory |
| The first budget | 497, 524 |
| Its thread does not wait for the core's lock, and measures twice as often | 483, 499; 483, 525 |
| **The pool also leaves the queue's share unmapped** | 427, 458; 431, 433; 430, 448 |

The lock was the wrong guess, or not the whole cause: a pool that filled the budget left too little for the view's sudden growth of the heap. Resident memory includes code, which the kernel can reclaim.

An embedded relay has no such thread, because the process's heap is the validator's.

**Limits.** The cache stops at half, so that a large archive keeps a useful one. A heap above about 200 MiB at a producer, or 265 elsewhere, therefore exceeds the total if the cache,
the queue and an upload are all full. Kernel buffers and shared buffers are not counted. Nothing bounds the heap while a start loads the store.

**Cost.** A relay that produces queues one evicted witness of 60 MiB behind a slow disk, where any other queues two. A relay with a long history has a smaller cache than it is configured with.
