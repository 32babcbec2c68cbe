# Bug 104: A hung disk was reported nowhere

Found by language models testing the environment and the operator's tools.

**Symptom.** A sentry with a frozen file system forwarded nothing, with no warning, log line or alert.

**Cause.** Only a finished commit reported anything.

**Fix.** A task waits for the queued records every second. After 5 s it logs an error, `status` warns until the commit ends, and
`storage_errors_total` rises every 5 s.

**Cost.** None: the probe causes no write.

**Test.** `reports_a_commit_only_while_it_is_overdue` in `crates/relay/src/api/disk_stalls.rs` covers the timer. Freezing a file system
needs root, so the whole path was checked only outside CI.
