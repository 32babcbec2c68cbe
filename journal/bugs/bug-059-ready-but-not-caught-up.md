# Bug 59: `/readyz` was 200 while every publish got `not_ready`

**Found by** two language models, testing readiness and suspected faults.

**Symptom.** A producer whose running peers had a stale schedule, or none, reported ready and refused to publish.

**Cause.** A node was ready once any range was confirmed, also height 0 alone or only final heights.

**Fix.** A node is ready when its lowest scheduled height above finality is confirmed, and no pass is under way for the others. Readiness
ends again while the headers or commitments have reached a height that is not confirmed.

**Rejected.** Requiring all scheduled heights: a node with a longer schedule than its peers would never be ready while one of them is down.

**Cost.** `/readyz` can return 503 after it has returned 200.

**Tests.** `node_is_not_ready_if_only_final_heights_are_confirmed` and `readiness_ends_when_the_chain_reaches_an_unconfirmed_height` in
`crates/commitment-store/tests/rules/catch_up_delays.rs`.
