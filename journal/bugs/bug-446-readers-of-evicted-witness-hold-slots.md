# Bug 446: Read-only responses of an evicted witness kept all slots

Found by a language model that wrote none of the code, testing the HTTP API and embedding. It was a lead from the code, which the test reproduces.

**Symptom.** Eight responses whose witness was evicted made every other read-only request fail with `too_many_reads` until their `timeout_ms` ended.

**Cause.** A response without `stream` counted as busy while it waited for a download, which the read-only token never starts.

**Fix.** Such a response counts as idle, as a streamed one does, so a request for another block takes its slot after 2 s.

**Cost.** None.

**Test.** `read_only_responses_of_an_evicted_witness_yield_their_slots` in `crates/relay/tests/node/readers.rs`.
