# Bug 305: A read of old blocks evicted newer witnesses

**Found by** a language model that wrote none of the code, testing the operator's tools.

**Symptom.** `sync` at a relay with a full cache replaced its newest witnesses, also those that the same range still needed.

**Cause.** Eviction follows the order of storing, and a range stores what it fetches.

**Fix.** A full cache skips a body from peers if the next eviction would take a later final height. Eviction by height was rejected, because a producer could then fill the cache with heights that never leave.

**Cost.** A full relay fetches an old block again for a second read.

**Test.** `read_of_an_old_block_evicts_no_later_one` in `crates/body-store/tests/body_queue.rs`.
