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

## Colluding future producers

**How it showed.** Fifty producers each signed four block hashes for each of their future heights. Honest relays charged each other 1.7 MB of useless
bytes, and the present producer's next two blocks were late.

**Cause.** Quotas were per signer, with no total. Every admitted announcement was forwarded, and each duplicate was charged to the forwarder.

**Fix.** Announcements far from the latest header are forwarded within one budget for all signers, which fits in a peer's budget for control frames.
A live witness is announced by its transfer, and does not need that budget.

**Cost.** During such a flood, a distant commitment that is not live reaches a node only with its header.

**Test.** `commitments_of_many_future_signers_exhaust_no_budget_between_honest_nodes` in `crates/protocol/tests/rules/excess_commitments.rs`.
