# Bug 306: Imports were refused in a full cache, or under a lowered limit

**Found by** a language model that wrote none of the code, testing the operator's tools.

**Symptom.** Concurrent imports got 507 with a false cause. Earlier, larger witnesses got 413 after a roster had lowered `max_witness_mib`.

**Cause.** The cap was tested again after the eviction had released the lock. Imports used the limit of publishes.

**Fix.** The test under that lock decides. Imports use the limit of peers' witnesses.

**Cost.** Concurrent writes can exceed the cap until the next write, or for 5 s.

**Test.** `concurrent_writes_into_a_full_cache_all_find_room` in `crates/body-store/tests/body_queue.rs`, and `import_may_have_the_size_of_a_replaced_limit` in `crates/relay/tests/node/archive_files.rs`.
