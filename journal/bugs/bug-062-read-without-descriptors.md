# Bug 62: Without a free file descriptor, a read hung

Found by a language model following suspected faults.

**Symptom.** A read of a stored witness ignored `timeout_ms`, and nothing was logged.

**Cause.** A transient error was retried without a deadline.

**Fix.** The error is logged, and at the deadline the read gets 507 or its stream is aborted. The verification before a plain read is
bounded too, by `timeout_ms` but at least 20 s, for a disk that hangs.

**Cost.** On an overloaded disk, such a read gets a retryable 503 where it used to wait.

**Test.** `read_without_a_free_file_descriptor_ends_at_its_timeout` in `crates/relay/tests/node/disk_reads.rs`.
