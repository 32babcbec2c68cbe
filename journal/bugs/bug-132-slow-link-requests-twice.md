# Bug 132: A node on a slow link requested most chunks twice

**Found by** a language model, when an unrelated change made `node_is_fast_again_when_its_link_recovers` fail.

**How it showed.** A node's link had just fallen to 10 Mbit/s. A block of 1 MiB took 1,547 ms, and was late with 7 of the seeds 1 to 16 (simulated).

**Cause.** All replies share such a link packet by packet, so every connection is silent until they end together. After 375 ms of that silence no delay sample
counted as recent. The node concluded that its queue was empty, and requested nine of sixteen chunks again.

**Fix.** While the downlink is slow, samples count for a deadline, and no request expires until the queue has drained or a deadline has passed. The block takes 1,090.
One of the 16 seeds is still late, at 1,725. Stopping the timers alone left six late, because the samples still expired.

**Cost.** On a slow and full link, a request at a failed peer is repeated up to 1.5 s later.

**Tests.** That test, in `crates/simulator/tests/promises/regressions.rs`, and `reply_clock_waits_up_to_a_deadline_for_a_slow_link_to_drain` in `crates/transfer/src/link/tests.rs`.
