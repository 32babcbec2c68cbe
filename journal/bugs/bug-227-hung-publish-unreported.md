# Bug 227: A producer's hung data disk was not reported

**Found by** a language model testing storage.

**Symptom.** On a frozen file system every publish hung, without a warning, a log line or a rise of `storage_errors_total`.

**Cause.** The fix of bug 104 watched only queued records. A publish probes the disk before it queues one, and writes its body afterwards.

**Fix.** Both steps are watched like a commit, and reported after 5 s.

**Cost.** None.

**Test.** `reports_a_publish_whose_write_hangs` in `crates/relay/tests/node/disk_faults.rs`.
