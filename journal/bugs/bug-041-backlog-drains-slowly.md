# Bug 41: After a pause, a backlog of small witnesses took up to 55 s

**Found by** the sweep (seed 3002520), and on real processes by a language model testing suspected faults.

**How it showed.** In a line of six with a block every 50 ms, one node was paused for 11 s. The nodes behind it read the missed witnesses 33 to 55 s later.

**Causes.**

1. A node had 16 searches, but its server kept 8 transfers for it, and rejected the requests of the others.
2. Each download restarted the stall timers of all later ones, so they asked again one at a time.
3. The limits counted witnesses, so a long path carried only 2 to 16 small ones in a round trip.
4. A request that was parked for a live chunk expired while the peer itself waited for that chunk. The peer was then overdue nearly all the time,
   and was asked for nothing else. This showed only after the first three were fixed.

**Fix.** The limits on both sides count by length, from 2, 4 or 8 large witnesses up to 64 small ones, and a server first replaces transfers without
open requests. A download waits for its turn only if it has a source, or is live behind its own signer's. A parked request neither makes a peer
overdue nor counts in its estimate.

**Cost.** The table holds 192 transfers instead of 64, of which 64 can be live. A peer that withholds single chunks gets up to 64 parked
requests ([bug 260](bug-260-parked-requests-make-sentry-overdue.md)); each is repeated elsewhere after its timeout.

**Tests.** `backlog_of_small_witnesses_drains_within_3_s` and `parked_requests_for_live_witnesses_do_not_stop_the_reads_of_old_ones` in
`crates/protocol/tests/rules/missed_witnesses.rs`; `backlog_of_small_witnesses_drains_over_long_paths_while_publishing_goes_on` in
`crates/simulator/tests/promises/catch_up.rs`.
