# Bug 365: a verdict without a commitment was dropped silently, or blocked `synchronize` for good

**Found by** a language model that wrote none of the code, testing the clients on real processes.

**Symptom.** Go and Python gave up a confirmed `invalid` verdict when an emptied relay had no peer for 30 s, and reported nothing. In Rust, a `valid` verdict on an
abandoned block made `synchronize_state` fail without end.

**Cause.** Go and Python treated the timeout as a rejection, and reported only unconfirmed verdicts. Rust applied it only to `invalid` verdicts below a finality.

**Fix.** In all three, a verdict is overdue after 30 s: no call waits for it, an `invalid` one is reported once, and it is still sent until its height is final.

**Cost.** One request for each overdue verdict in each delivery.

**Test.** `test_verdict_without_a_commitment_is_reported_once_and_still_delivered` in `tests/test_conformance.py`.
