# Bug 390: fragmented votes made each request stall the event loop

**Found by** a language model that wrote none of the code, testing faulty peers on real processes.

**Symptom.** Three of 20 members claimed readiness at single heights above a producer's schedule. Then 162 KB of `SyncRequest` frames stopped its event loop for over 20 s.
One request that named a turn over all heights also took 7.4 ms with 65,536 turns.

**Cause.** Each claim split the unconfirmed heights, up to 256 ranges and four for each turn, for each peer. A reply walked all ranges, and all turns, and was charged 80 bytes.

**Fix.** A reply reads a bounded part of each set, and compares at most 512 turns. What it visits is charged. A peer's votes have at most 64 ranges that start inside a turn or outside
the schedule, and 4,096 in all. Beyond that, one range of each list counts, and the peer is polled only for the live turns. See [Votes in catch-up](../catch-up-votes.md).

**Cost.** A reply can understate its sender's readiness, or overstate its fence, beyond 32 ranges and two for each named turn. The next poll corrects that.

**Test.** In `crates/commitment-store/tests/rules/hostile_votes.rs`: `request_takes_bounded_time_in_the_number_of_turns`, `claims_of_single_heights_do_not_make_requests_ever_more_expensive`
and `peer_with_fragmented_votes_is_still_polled_for_the_next_turn`.
