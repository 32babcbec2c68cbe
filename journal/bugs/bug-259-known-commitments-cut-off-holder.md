# Bug 259: known commitments made a wiped node give up on its honest holder

**Found by** a language model testing catch-up on real processes.

**Symptom.** A wiped node had 10,800 open heights above an equivocation. The only holder of its side was 50 ms away, and had missed one block in 60. The node delivered
the second witness after 5 s.

**Cause.** Nearer peers sent the history first. The holder's digests differed, so its pages repeated known commitments. Those were charged to the node's budget of 1 MiB for
its replies, and extended the wait for at most 10 s.

**Fix.** While a peer has yet to cover a height, the distinct known commitments within the range of its page are free. A page with 64 of them extends the wait like one
with new commitments. Each peer gets this for twice as many commitments as the node has.

**Cost, and still open.** A hostile peer can send the same pages. It delays the readiness of a starting neighbor by 1 s for every 64 commitments above finality, and its first
blocks like a [hostile producer](bug-237-hostile-pages-prolong-catch-up.md). Up to 360 bytes for each stored commitment escape the flood cap, once for each start. Neither matters
while finality follows the chain.

**Tests.** In `crates/commitment-store/tests/rules/catch_up_delays.rs`: `holder_whose_long_history_differs_in_each_bucket_is_awaited`,
`replayed_commitments_extend_the_wait_only_within_their_page`, and the expected failure `peer_that_replays_the_open_history_delays_readiness_by_at_most_the_paging_timeout`.

**Since 0.5.0.** With [Catch-up by segment](../catch-up-by-segment.md), only a page with 256 signatures extends the wait, and the expected failure passes. The delay is a quarter, and live turns do not wait for it.
It still grows with the history: `peer_that_replays_a_longer_history_delays_readiness_by_at_most_the_paging_timeout` is expected to fail.

The replayed pages are [granted](../floods.md#useful-granted-or-charged): about 185 bytes for each unfinalized block and start. Reconnects did not renew that.
