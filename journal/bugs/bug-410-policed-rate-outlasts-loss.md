# Bug 410: a brief congestion or two slow receivers throttled a producer for 20 s

**Found by** a language model that wrote none of the code, testing live delivery on real processes.

**Symptom.** After 2 s of congestion, nine more blocks were late everywhere. With two lossy receivers of five and no fault, blocks took up to 15 s at the fast nodes.

**Cause.** Four periods with loss and a busy pacer stored the momentary rate for 20 s, and nothing tested it again. Only the active peers voted, and at the end of an upload those are the slow ones.

**Fix.** A policer needs loss on most connections of the whole upload. Each later upload must confirm the rate with a probe, and a publish starts a new upload. [The decision](../policer-probe.md) has the options.

**Cost.** Behind a real policer, from 25 ms less to 26 ms more for each block (simulated), and 70 ms more on real processes.

**Tests.** In `crates/link/tests/rates.rs`: `rate_of_a_policer_that_has_ended_returns_*`, `rate_follows_a_policer_that_becomes_faster` and `lossy_last_receivers_do_not_lower_the_rate_of_the_next_witness`.
