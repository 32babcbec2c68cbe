# Bug 253: one peer's requests blocked a relay for seconds

**Found by** a language model testing faulty peers on real processes.

**Symptom.** A peer answered catch-up with many small ranges above the schedule, and later sent 12,000 small `SyncRequest` frames, within its budget. The victim's
block took 3 s with 12 nodes.

**Cause.** For each reply, the node split its unconfirmed heights at every range of every vote, and counted all votes for each part.

**Fix.** The result is cached until a vote, the schedule or the unconfirmed heights change. The same requests take 0.9 s of CPU in 10 s, and no block is late.

**Rejected.** Charging that work to the reply: honest peers would pay for the faulty one's ranges, and their delayed replies would time out.

**Test.** `fragmented_vote_does_not_make_each_reply_expensive` in `crates/commitment-store/tests/rules/catch_up_delays.rs`.
