# Bug 221: a smaller witness evicted the previous one while peers still requested it

**Found by** a language model testing small memory caches on real processes.

**How it showed.** A sentry with `memory_cache_mib = 16` got 20 MiB directly after 60 MiB. It evicted the first witness and downloaded it again for its private nodes,
which took up to 2.3 s on a loaded machine. It completed 22 bodies for 16 blocks. Another model saw back-to-back blocks of up to 12 MiB stall for 2 to 8 s between two such relays.

**Cause.** Two bodies always fit, but the room for the other one was the length of the new one. If the new one could not evict the old one, it got no memory, and its scattered chunks were discarded.

**Fix.** The latest body in use fits beside a live one, whichever is larger (`evict_bodies` in `crates/transfer/src/table.rs`). The sentry completes 16 bodies.

**Cost.** A cache below two witnesses holds the larger one for longer. Its peak is still two of the largest.

**Tests.** The two tests `smaller_witness_does_not_` in `crates/protocol/tests/rules/evicted_bodies.rs`.

**A regression.** A language model testing this fix found that old reads through such a node then timed out: live bodies filled its memory, and a fetch for a peer could evict none.
That fetch now gets the memory of one live body that is idle, and read or stored. The reads take at most 1.1 s (`old_witness_passes_a_node_whose_memory_is_full_of_live_ones`).
With 64 MiB, no disk cache and 20 MB every 0.4 s, all four reads timed out after 8 s before either change, and one of four still did ([bug 239](bug-239-evicted-search-not-repeated.md)).

**Not cured.** A private producer that is cut off for 9 s publishes five witnesses of 12 MiB meanwhile, on links of 200 Mbit/s. The deadline does not cover them, and all arrive.
But the slowest takes 9 to 21 s after its return with caches of 24 MiB (three runs), and 7 s with 256 MiB. The causes are bugs [240](bug-240-private-backlog-sent-twice.md) and [241](bug-241-evicted-download-loses-priority.md).
