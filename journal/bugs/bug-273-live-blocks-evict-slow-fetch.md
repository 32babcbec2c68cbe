# Bug 273: Every live block evicted a slow fetch for a peer

**Open, in part.**

**Found by** a language model testing the fix of [bug 239](bug-239-evicted-search-not-repeated.md) on real processes.

**How it showed.** An old read through a relay without a validator or a disk cache never completed if it needed more than the idle part of one block interval: 60 MiB every 2 s at 500 Mbit/s, with the default memory cache.

**Cause.** A live witness evicted the download for the peer before any unread body, and at such a relay all bodies stay unread. The download then started over.

**Fix.** At a node that has had no read ([bug 279](bug-279-slow-fetch-evicts-unread-bodies.md)), the first background download is evicted after the unread bodies (`EvictionRank` in `crates/transfer/src/table.rs`).

**Still open.** With memory for two witnesses, the two latest live ones take it, as do the unread witnesses of a validator that is behind. The read does not complete, and its attempts fill the idle link while the reader waits. No change was built: a live witness must not wait for an old one.

**Tests**, in `crates/protocol/tests/rules/evicted_bodies.rs`: `live_witnesses_evict_unread_bodies_before_a_slow_fetch_for_a_peer`, and the expected failures `slow_fetch_for_a_peer_completes_with_memory_for_two_witnesses` and `slow_fetch_for_a_peer_completes_beside_a_lagging_validator`.
