# Bug 88: A chunked upload reserved the whole upload budget

Found by a language model testing the API and the clients.

**Symptom.** A publish of 1 KiB waited 3.9 s behind a chunked one of 1 MiB, which got 408 if it paused for 0.5 s.

**Cause.** An upload of unknown length reserved the witness limit, which equals the budget.

**Fix.** It reserves bytes as they arrive. Several could then each hold a part and wait for the others, so one at a time may exceed the
budget.

**Cost.** With concurrent chunked uploads, memory can exceed the 128 MiB by one witness.

**Tests.** `chunked_upload_reserves_only_the_bytes_that_it_has_sent` in `crates/relay/tests/node/requests.rs`;
`one_upload_of_unknown_length_at_a_time_exceeds_the_budget` in `crates/relay/src/api/upload.rs`.
