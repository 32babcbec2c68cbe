# Bug 516: a long catch-up exceeds 512 MiB (open)

**Found by** a language model that wrote none of the code, testing the limits on real processes.

**Symptom.** A relay that catches up on 90,000 unfinalized blocks takes about 650 MiB, and keeps them after finality. 60,000 take 517 MiB.

**Cause.** The buffer pool has 320 MiB whatever the commitment store needs, and catch-up takes about 3 KiB for each block with a header. `release_free_pages` runs only at the start.

**Fix.** None yet. Untried: shrink the pool by the store's size, and release free pages after catch-up.

**Test.** The expected failure `catch_up_on_unfinalized_blocks_stays_within_the_memory_limit` in `crates/relay/tests/node/memory.rs` is scaled down: 8,192 further blocks may add 10 MiB. They add 19 to 59, with a bound of 96.
