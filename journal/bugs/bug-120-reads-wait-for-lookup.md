# Bug 120: Each read through a sentry took 3.75 s

**Found by** a language model rerunning the case of bug 7.

**How it showed.** In some runs, a private validator read each missed block in 3.75 s, which is slower than the chain.

**Cause.** The validator had the commitments, and its sentry had since removed them as final. The sentry ignored the queries. The validator asked for
a lookup only when its read repeated the demand, after 2 s, and its next query was then due at 3.7 s.

**Fix.** A stalled search asks for the lookup at once. A node remembers up to 64 queries of each peer for unknown commitments, and starts the
download when the commitment arrives.

**Cost.** A search that stalls only briefly now also causes a lookup.

**Test.** `read_through_a_sentry_that_has_removed_the_commitment_takes_under_500_ms` in `crates/protocol/tests/rules/missed_witnesses.rs`.
