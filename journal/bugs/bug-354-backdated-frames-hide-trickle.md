# Bug 354: a holder that backdates its frames hides its trickle

**Found by** a language model that wrote none of the code, testing the fix of [bug 348](bug-348-trickle-prevents-search.md) on real processes. Release 0.5.0 has it too.

**Symptom.** One of a reader's two peers trickled an old witness, and subtracted a random 100 to 900 ms from each `sent_at_us`. The read ended with 404 after 30 s. The other peer could have fetched the witness.

**Cause.** A download's rate is not measured while the node's own downlink has a queue. That queue is computed from the peers' timestamps, and only the faulty peer sends chunks.

**Fix.** None: the bug is open. Measuring despite the queue changed nothing, in two runs on real processes and in the test.
By the code, one of two peers is also a quorum for congestion, so the estimate of the downlink falls to the trickle's rate, and the limit falls with it.
Ignoring that estimate too would make a reader whose downlink is really slow cause [bug 353](bug-353-slow-holder-makes-all-nodes-fetch.md).
Untried: believing a slow downlink only after padding from a peer that is no source has confirmed it.

**Test.** The expected failure `old_witness_is_fetched_through_another_peer_if_its_holder_trickles_and_backdates` in `crates/protocol/tests/rules/false_claims.rs`.
