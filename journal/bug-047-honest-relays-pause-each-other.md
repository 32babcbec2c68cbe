# Bug 47: Faulty nodes made honest relays pause each other

**Found by** a language model testing faulty peers.

## One private peer

**How it showed.** An untrusted private peer queried its sentry for 200 old witnesses in turn, within its own budgets. Every neighbor charged the
sentry 2.4 MB of useless bytes and paused it, and up to half of the next blocks did not reach it.

**Cause.** A private peer's queries had no rate limit. Each replaced a transfer, which sent a query and a `Withdraw` on every link. The limit for all
other peers was one shared clock, so one of them could use it up and block the searches of the rest.

**Fix.** Searches for private peers start at 40 a second after a burst of 512, and replace only those that have stalled for long enough. Both limits use
`crates/transfer/src/fair_clock.rs`, which leaves each identity an equal share when the common rate is exhausted.

**Cost.** A private validator gets at most 40 old witnesses a second that its sentry lacks.

**Tests.** `queries_of_a_private_peer_do_not_exhaust_the_budgets_of_its_sentry` and `stalled_offers_of_one_peer_do_not_block_the_search_of_another`
in `crates/protocol/tests/rules/peer_isolation.rs`.
