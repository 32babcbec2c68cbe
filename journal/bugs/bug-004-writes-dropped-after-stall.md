# Bug 4: After a disk stall, witnesses were never written

Found by a language model testing storage.

**Symptom.** Four witnesses of 50 MiB arrived while the file system was frozen for 7 s. Two or three never reached the disk, although
they were still in memory. Only the debug log said so. Another tester lost a write on an idle disk, when three witnesses of 60 MiB
completed within the write delay of 400 ms.

**Cause.** The write queue dropped its oldest body beyond 128 MiB. The limit exists to bound memory, but it also counted bodies whose
chunks the memory cache holds anyway. A failed write was not repeated either.

**Fix.** The limit counts only waiting bodies that have left the memory cache. A failed write is repeated for as long as the body is in
memory. A body that is still dropped is logged, counted in `storage_errors_total`, and shown by `status` until a write succeeds.
Downloading it again was rejected, except for own bodies: a disk that is too slow for the chain would double the node's traffic.

**Cost.** Behind a stalled disk, the queue can hold 128 MiB in addition to a full memory cache.

**Test.** `writes_every_witness_that_is_in_memory_after_a_stall` in `crates/relay/tests/node/disk_faults.rs`.
