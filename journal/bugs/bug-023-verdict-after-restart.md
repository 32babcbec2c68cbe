# Bug 23: a restart between a read and its verdict loses the verdict

**Found by** four language models, testing commitments, storage, clients and recorded histories.

**Symptom.** After the restart, `invalid` got a 409 that was not retryable, and `valid` could not withdraw earlier evidence. `Session`
dropped a verdict that it could not send.

**Cause.** A verdict needed the body, or a flag that was only in memory. `Session` neither remembered nor retried a verdict.

**Fix.** A verdict needs only the commitment. Every restored commitment counts as possibly read, and after a disk loss `witness_root` names
it. `Session` keeps a verdict until the relay has confirmed it, adds the root of the witness that it read, and withholds a finality that
covers an `invalid` verdict while the relay is catching up.

**Options.** Storing each read would be exact, but puts a write before every response.

**Cost.** After a disk loss, `invalid` without a root is refused until the witness is read again. The client needs a relay that knows
`witness_root`. One existing test asserted the refusal after a restart; it now asserts it only for a witness that was never complete.

**Tests.** `verdict_is_recorded_and_corrected_across_restarts_without_the_body` and `verdict_with_a_root_is_recorded_after_a_disk_loss` in
`crates/commitment-store/tests/rules/verdicts.rs`; `delivers_a_verdict_from_an_outage_before_the_finality_of_its_block` and
`verdict_names_the_witness_that_the_session_has_read` in `crates/relay/tests/node/session_faults.rs`.
