# Bug 601: an optional repeat makes its chunk count as lost

**Found by** a trace of a producer beside recipients that invert their offers.

**Symptom.** The producer repeats chunks that have spread for a second, while honest recipients lack others. Blocks take up to 2.1 s (simulated).

**Cause.** Any unconfirmed send made a chunk lost, and lost chunks go first. A repeat to a peer that denies the chunk is never confirmed.

**Fix.** Only a chunk that its recipient must push on can become lost. See [the measurements](../scatter-recovery.md#a-repeat-is-not-a-loss).

**Cost.** None measured. Healthy blocks are 18 ms faster.

**Test.** `block_meets_the_deadline_if_two_thirds_of_the_recipients_invert_their_offers` in `tools/simulator/tests/promises/producers.rs`: 1,805 ms before.
