# Bug 210: `Session` dropped an `invalid` verdict that had been refused retryably

**Found by** a language model testing the clients.

**Symptom.** After a failover and a disk loss, a verdict got the retryable 409 of bug 178. `put_finalized` and `synchronize_state`
succeeded, and the evidence was never recorded.

**Cause.** Finality waited only for a verdict that had got 503. Once it was confirmed, the session discarded the verdicts at or below it.

**Fix.** Finality also waits after a retryable 409. The commitment may never arrive, and stalled finality fills a producer's disk, so this
wait ends after 30 s and eight attempts. If an `invalid` verdict is discarded after its call has ended, then or by a later rejection,
the next `synchronize_state` fails with that error.

**Cost.** A verdict with a wrong root, for a block without a commitment, delays the relay's finality by 30 s.

**Tests.** `withholds_finality_until_the_relay_has_the_commitment_of_an_invalid_verdict` and
`sends_finality_and_reports_a_verdict_whose_commitment_never_arrives` in `crates/relay/tests/node/session_faults.rs`.
