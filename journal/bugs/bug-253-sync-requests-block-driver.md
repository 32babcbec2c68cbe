# Bug 253: one peer's requests blocked a relay for seconds

**Found by** a language model testing faulty peers on real processes.

**Symptom.** A peer answered catch-up with many small ranges above the schedule, and later sent 12,000 small `SyncRequest` frames, within its budget. The victim's
block took 3 s with 12 nodes.

**Cause.** For each reply, the node split its unconfirmed heights at every range of every vote, and counted all votes for each part.

**Fix.** The result is cached until a vote, the schedule or the unconfirmed heights change. Above the schedule, only the 16 lowest parts get a tally. One identity gets at most
200 replies a second after a burst of 128, so further requests that do not wait for their replies are useless. With 10 faulty nodes of 50, the slowest block took 0.6 s.

**Failed attempt.** The cache alone. Each poll of a faulty peer cleared it, and 10 such votes filled a core without any request.

**Rejected.** Charging that work to the reply: honest peers would pay for the faulty one's ranges, and their delayed replies would time out.

**Cost.** A height above 16 unconfirmed ranges is confirmed only once it is scheduled. A node that recovers from a known loss still tallies all parts.

**Tests.** In `crates/commitment-store/tests/rules/catch_up_delays.rs`: the two `fragmented_vote` tests, and `requests_that_do_not_wait_for_their_replies_are_useless_after_a_burst`.
