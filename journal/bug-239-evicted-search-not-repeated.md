# Bug 239: A relay refuses a search for 15 s after a live witness evicts its download

**Open.**

**Found by** a language model testing small memory caches on real processes.

**How it shows.** In a line of three, the middle relay has 64 MiB and no disk cache, and gets 20 MB every 0.4 s. One of four reads of old blocks through it timed out after 8 s ([bug 221](bug-221-smaller-witness-evicts-previous.md)).
In a ring of five with `memory_cache_mib = 1`, a node that had been paused or restarted waited 12 to 18 s for an old read in 6 of 14 runs, and in 3 of 3 with `9b6254a`. That case was not traced.

**Cause**, traced in virtual time. The relay starts to fetch the old witness for its peer, and the next live witness evicts that download. `admit_proxy` in `crates/transfer/src/admission.rs`
permits one search for a witness in 15 s, and only a complete transfer calls `finish_search`. So it refuses every further query of the reader. It depends on when the read starts: at 100, 200 and 250 ms after a publish it times out, and at 0 and 300 ms it succeeds.

**Not fixed.** Without that check, all five reads succeed. But the check keeps searches for a witness that nobody holds from sustaining each other.
A fix would call `finish_search` when a live witness evicts a download for a peer, perhaps only if a peer has offered the whole witness, because nodes with the same part could restart each other.
That was not built. It would change every simulated run with such an eviction, and those could not be checked again.

**Test.** The expected failure `old_read_succeeds_after_a_live_witness_evicts_its_download_at_a_relay` in `crates/protocol/tests/rules/evicted_bodies.rs`, with 16 MiB and witnesses of 5 MiB.
