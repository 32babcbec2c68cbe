# Bug 516: a long catch-up exceeded 512 MiB

**Found by** a language model that wrote none of the code, testing the limits on real processes.

**Symptom.** A relay that caught up on 90,000 unfinalized blocks took about 650 MiB, and kept them after finality.

**Cause.** The buffer pool had 320 MiB whatever the commitment store needed. Catch-up takes about 3 KiB for each block with a header, half of it free pages that only a start released.

**Fix.** [One budget](../memory-budget.md) for the heap and the witnesses. The same catch-up has a peak of 468 MiB.

**Cost.** The memory cache shrinks while the heap is large, at most to half.

**Test.** `full_memory_cache_shrinks_while_the_heap_is_large` in `crates/relay/tests/node/memory.rs`. It grows the heap with JSON bodies, because a catch-up of that length takes over a minute.
