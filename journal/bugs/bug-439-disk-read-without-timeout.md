# Bug 439: A read from a hung disk ignored its timeout

Found by a language model that wrote none of the code, testing the HTTP API and embedding.

**Symptom.** An embedded `read_witness` with a timeout of 1 s had no result after 45 s.

**Cause.** Only the verification before a whole HTTP response had a timeout. The batches that embedded reads, streams and ranges take from a file had none.

**Fix.** `read_from_disk` has the timeout, so each read ends with `too_many_reads` at the call's deadline, or after 20 s if that is later.

**Cost.** One timer for each 512 KiB that is read from disk.

**Test.** `read_from_a_hung_disk_ends_at_its_timeout` in `crates/relay/tests/node/embedding.rs`.
