# Bug 175: A successor's missing commitment was reported as a final error

**Found by** a language model testing clients' histories against the promises.

**Symptom.** After a failover, `GET /v1/commitments` gave `descheduled` with `retryable: false`, and then 200 without any call in between.

**Cause.** The error used the terminal states of a witness, which needs a new header. A commitment needs none.

**Fix.** For a commitment, `descheduled` and `header_mismatch` are retryable.

**Cost.** None.

**Tests.** `missing_commitment_of_a_successor_is_retryable` in `crates/relay/tests/node/reports.rs`.
