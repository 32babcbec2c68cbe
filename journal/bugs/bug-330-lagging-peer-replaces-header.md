# Bug 330: a lagging trusted peer replaces a header at its sentry

**Found by** a language model that wrote none of the code, testing the core under load.

**Symptom.** After a failover with the same block hash, a readable block became `header_mismatch` at a sentry.

**Cause.** The sentry took every header of its trusted peer, also one of the replaced producer.

**Fix.** A header of another producer than the scheduled one replaces none of the scheduled one.

**Cost.** If the peer is ahead instead, the sentry keeps the earlier header until its validator posts the new one.

**Test.** `header_of_a_trusted_peer_that_lags_behind_a_failover_replaces_none_at_its_sentry` in `crates/protocol/tests/rules/private_nodes.rs`.
