# Bug 600: a producer recovers slowly when its peers pause in mid-block

**Found by** a language model that wrote none of the code, testing the main job in the simulator.

**Symptom.** A fifth of 1,000 nodes pauses, chosen among a slow producer's peers. The block takes 260 to 600 ms longer, and up to 1,526 (simulated).

**Cause.** Only timeouts showed the failures, the dialed nodes waited for those too, and the outage lengthened the timeouts.

**Fix.** Recipients that fall silent get no chunk, and dialed nodes join beside them. See [the measurements](../scatter-recovery.md#peers-that-pause-in-mid-block).

**Cost.** If a third of the recipients is silent for 60 ms, the producer dials 48 nodes.

**Still open.** One of twelve new runs took 1,441, against a target of 1,350. The others took at most 1,226.

**Tests.** `new_connections_take_over_soon_after_a_pause_in_mid_block` and `recipients_that_resume_after_a_short_pause_get_chunks_again` in `crates/transfer/src/scatter/tests.rs`; `scenarios/targets/slow-producer-peers-pause.toml`.
