# Bug 204: a peer's late replies were charged to honest pushers

**Found by** a language model testing the fix of [bug 183](bug-183-duplicates-exhaust-honest-credit.md) on real processes. No release had it.

**Symptom.** One peer answered each request with zeros once the relay held the chunk. Each relay read 73 to 83 MiB in 13 s, against 10 MiB
before that fix. The peer got no penalty, and no block was late.

**Cause.** That fix charged an overtaken reply to the pusher. A node cannot tell a server that replies late on purpose from a pusher that
overtakes on purpose, so either could spend the budget of the other.

**Fix.** Every duplicate is charged to its sender again. To keep bug 183 fixed, a node defers a verified chunk that would overtake the reply of a
server with at most 2 MiB of credit (`crates/transfer/src/deferred.rs`). If the reply comes, the deferred chunk is the duplicate. Otherwise it is
used, and its sender gets the credit back. The same peer now gets 11 MiB read in 59 s.

This also covers a peer that holds back a reply until the node has asked a second server. That exhausted the second server's credit after 155 chunks.

**Rejected.**

- Charging both: a late server could take the push credit of the producer.
- Discarding the push: a peer sends no chunk twice, so a withholding server could destroy the only copy.
- A separate budget for overtaken replies: the others already add up to the cap.

**Cost.** A server with little credit can delay a pushed chunk by up to 300 ms. One that then does not supply it can do so for 33 chunks, and one more
every 16 s. Requests that follow forecasts defer nothing.

**Tests.** `late_replies_are_charged_to_their_sender`, `late_replies_that_overtake_others_leave_the_second_server_its_credit` and
`chunks_that_are_deferred_for_a_withholding_server_are_used` in `crates/protocol/tests/rules/peer_isolation.rs`.
