# Bug 443: A block was reported as unsigned while an abandoned publish could still sign it

Found by a language model that wrote none of the code, testing the HTTP API and embedding. It was a lead from the code, which the test reproduces.

**Symptom.** A refused publish had `signed: false` while an earlier publish of that block was in progress, for example waiting for the disk. A client that then builds other bytes gets `witness_conflict`.

**Cause.** `signed` came only from the commitments and the signing records.

**Fix.** A refusal waits up to 1 s for the other publishes of its block at this relay. If one remains, `signed` is true.

**Cost.** Such a refusal can take 1 s longer.

**Test.** `refusal_reports_no_block_as_unsigned_that_an_earlier_publish_can_still_sign` in `crates/relay/tests/node/disk_faults.rs`.
