# Bug 139: An upgraded sentry delayed the old reads of a private node of the previous release

**Found by** a language model testing the fix of bug 109 with mixed releases.

**How it showed.** Every second read of a missed block of 8 MiB took 1.5 s instead of 0.1 s.

**Cause.** A sentry fetches no further body for a peer that has yet to take two. Only the peer's last offer ended that state, and the previous release sends none.

**Fix.** A body also counts as taken once every chunk that the peer lacks has been sent (`is_unserved` in `crates/transfer/src/transfer.rs`).

**Cost.** None is known.

**Test.** `sentry_delays_no_old_read_of_a_validator_that_reports_no_completion` in `crates/protocol/tests/rules/missed_witnesses.rs`.
