# Bug 273: Every live block evicted a slow fetch for a peer

**Found by** a language model testing the fix of [bug 239](bug-239-evicted-search-not-repeated.md) on real processes.

**How it showed.** An old read through a relay without a validator or a disk cache never completed if it needed more than the idle part of one block interval: 60 MiB every 2 s at 500 Mbit/s, with the default memory cache.

**Cause.** A live witness evicted the download for the peer before any unread body, and at such a relay all bodies stay unread. The download then started over.

**First fix.** At a node that has had no read ([bug 279](bug-279-slow-fetch-evicts-unread-bodies.md)), the first background download is evicted after the unread bodies.
That did not help with memory for two witnesses, or beside the unread witnesses of a validator that is behind.

**Fix.** One old body has a reservation beside the cache (`find_reserved_id` in `crates/transfer/src/memory.rs`). A live witness evicts unneeded bodies and other background downloads first,
and then stops counting that body instead of evicting it. Only an old witness of a higher class takes the reservation over. It ends after five deadlines without a use.

**Failed attempts.** With the reservation for the first old download by priority, none of four parallel reads completed. It now belongs to the download with the most chunks,
also while that is stalled because its source serves a live witness. Ranked among the other background downloads, it let withheld witnesses exceed the cache without need.

**Cost.** The cache can exceed its size, or its two guaranteed bodies, by one witness. [The memory budget](../memory-budget.md) takes that from the write queue.
Where nothing else can be evicted, an old download waits up to 7.5 s behind one whose source has gone.

On a line of four real relays at 40 Mbit/s, with 6 MiB every 2 s and memory for two, the read failed after 20 s, and now takes 5.7 s (one loaded machine, two runs each).
The slowest live block beside it took 1.68 s, against 1.54 before, and 1.58 with a large cache. Eight new seeds of two simulated scenarios with evictions did not change.

**Tests**, in `crates/protocol/tests/rules/evicted_bodies.rs`: `slow_fetch_for_a_peer_completes_with_memory_for_two_witnesses`, `slow_fetch_for_a_peer_completes_beside_a_lagging_validator`,
`old_read_adds_at_most_one_body_to_the_memory_cache_and_delays_no_live_block` and `live_witnesses_evict_unread_bodies_before_a_slow_fetch_for_a_peer`.
