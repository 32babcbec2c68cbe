# Bug 448: A producer's relay refused its publish at a height with many siblings

Found by the simulator's sweep. The checker and the promise had been changed to permit it.

**Symptom.** After a start, a relay whose key had signed over four blocks at a height refused any other block there with a final `too_many_blocks`, until it had the header.
On real processes that refusal also had `signed: false`, although a peer might hold the block's signature.

**Cause.** Catch-up keeps four siblings. One that it has dropped may be the published block, and only a header made it ask for that block again.

**Fix.** A publish does that too: `prepare_publish` exempts the block's key from the limit, and repeats catch-up at its height. The publish waits for that round, or gets a retryable `not_ready`.
The error `too_many_blocks` and the checker's exemption are deleted.

| Option | Why not |
|---|---|
| The publish posts the header | That would release the witness to a validator that has not authenticated the block |
| Sign on the signing record alone | A restored record that lacks the block would sign twice, although a running peer has the commitment |

**Cost.** One round of catch-up for each such publish, during which the relay is not ready at that height.

**Tests.** `producer_needs_no_header_at_a_height_whose_siblings_catch_up_has_dropped` in `crates/relay/tests/node/chain.rs`, and
`publish_at_a_flooded_height_recovers_a_skipped_sibling_or_signs_a_new_one` in `crates/commitment-store/tests/rules/dropped_siblings.rs`. The sweep's seed 9400877 no longer shows the refusal, also without the fix.
