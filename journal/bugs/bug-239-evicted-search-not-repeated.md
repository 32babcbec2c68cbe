# Bug 239: A relay refuses a search for 15 s after a live witness evicts its download

**Found by** a language model testing small memory caches on real processes.

**How it shows.** In a line of three, the middle relay has 64 MiB and no disk cache, and gets 20 MB every 0.4 s. One of four reads of old blocks through it timed out after 8 s ([bug 221](bug-221-smaller-witness-evicts-previous.md)).
In a ring of five with `memory_cache_mib = 1`, a node that had been paused or restarted waited 12 to 18 s for an old read in 6 of 14 runs, and in 3 of 3 with `9b6254a`. That case was not traced.

**Cause**, traced in virtual time. The relay starts to fetch the old witness for its peer, and the next live witness evicts that download. `admit_proxy` in `crates/transfer/src/admission.rs`
permits one search for a witness in 15 s, and only a complete transfer calls `finish_search`. So it refuses every further query of the reader. It depends on when the read starts: at 100, 200 and 250 ms after a publish it times out, and at 0 and 300 ms it succeeds.

The same happened when a complete body was evicted before the reader had taken it. In simulated lines of tiny caches, live blocks then took 17 s or were never delivered.

**Fix.** A transfer that closes complete, or is evicted while it has a source, ends its search (`finish_search`). One that is evicted without a source may reopen during the first 7.5 s of its search,
which keeps its start time. So nodes that hold the same part of a witness still stop. On real processes, the four reads through 64 MiB take at most 0.6 s (two runs), and the slowest read in the ring 2.7 and 6.8 s ([bug 232](bug-232-burst-behind-small-cache.md)).

**Failed attempt.** Ending only the searches that had a source left one of 141 simulated bursts undelivered: the relay's own source had been evicted first.

**Cost.** A download that live witnesses keep evicting is repeated while a peer asks for it, within the half of the link that fetches for peers have.

**Tests**, in `crates/protocol/tests/rules/evicted_bodies.rs`: `old_read_succeeds_after_a_live_witness_evicts_its_download_at_a_relay` and `download_that_is_evicted_without_a_source_resumes`.
`search_for_a_partly_held_body_ends_despite_evictions` checks that searches end.
