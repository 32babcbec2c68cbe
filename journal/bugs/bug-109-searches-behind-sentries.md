# Bug 109: A private validator with many searches got `unavailable` for 15 s

**Found by** a language model testing the core under load.

**How it showed.** A private validator posted 40 missed headers and read in order, behind sentries without those witnesses. Two reads failed after 10 s, on idle links.

**Cause.** The validator searched for more witnesses than a sentry fetches for one peer. The sentry replaced the others, or fetched ahead and evicted
them before they were served. It then refused each for 15 s, because a stalled query was not trusted, and the validator had backed off to 7.5 s.

**Fix.** A sentry ignores a query for which it has no room, and replaces no download that may still succeed. It stops fetching for a peer that has yet
to take two large bodies. Every query of a private peer counts, within its rate limit. When a download ends, a node tells its peers, and repeats
the queries of its lowest stalled searches.

**Failed attempt.** Trusting and repeating the queries was not enough while the sentry still fetched ahead: the test failed at four of five pairs of link rates.

**Cost.** One more offer on each link for each old witness.

**Test.** `private_validator_with_many_searches_reads_in_order_through_a_sentry_without_a_disk_cache` in `crates/protocol/tests/rules/missed_witnesses.rs`.
