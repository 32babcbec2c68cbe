# Bug 435: A producer with a stalled disk was reported as ready

Found by a language model that wrote none of the code, testing the HTTP API and embedding.

**Symptom.** Every publish hung unsigned while `/readyz` was 200, so no failover by readiness began.

**Cause.** `is_storage_refusing` counted failed writes, but not those that never end.

**Fix.** The next producer is not ready while a write has been pending for 5 s.

**Cost.** A producer whose single write takes over 5 s is unready until it ends.

**Test.** `reports_a_publish_whose_write_hangs` in `crates/relay/tests/node/disk_faults.rs`.
