# Bug 64: A stopping relay reported a storage failure, and a failed signing record none

Found by language models following suspected faults and testing the environment.

**Symptom.** Calls during SIGTERM got 507 from a healthy disk. A signing record that could not be written refused every publish, with no
warning, log line or count.

**Cause.** A request that the stopped driver dropped was reported like a failed write. Only the response of a publish carried the signing
record's error.

**Fix.** Such calls, and `/readyz`, get 503 `stopping`. The signing record keeps its latest error, or reports a commit that has lasted 5 s.
`status` shows it, a local failure counts in `storage_errors_total`, and a signer returns it to the relays' probes. The write is retried
each second, so the warning ends with the fault.

**Cost.** One new error code.

**Tests.** `stopping_relay_reports_no_storage_failure` in `crates/relay/tests/node/requests.rs`;
`warns_while_a_local_or_remote_signing_record_cannot_be_written` in `crates/relay/tests/node/signing_records.rs`.
