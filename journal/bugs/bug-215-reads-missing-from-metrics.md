# Bug 215: Reads after a restart were missing from the metrics

**Found by** a language model testing monitoring.

**Symptom.** Neither a read that timed out during catch-up, nor a slow read of a block from before the restart, could fire an alert.

**Cause.** The wait for readiness returned before `witness_timeouts_total` was counted. `witness_read_seconds` took the header's time from the
timeline, which a stored commitment does not have.

**Fix.** That timeout is counted, and the header's time comes from the list of the latest 512 headers.

**Cost.** None.

**Test.** `metrics_include_reads_during_catch_up_and_of_blocks_from_before_a_restart` in `crates/relay/tests/node/reports.rs`.
