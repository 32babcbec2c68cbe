# Bug 491: a missed failover has no warning

**Found by** a language model that wrote none of the code, testing the operator's tools.

**Symptom.** A relay that had missed a failover refused every read with `header_mismatch`. It had no warning, and no alert fired.

**Cause.** A terminal state counts as no timeout, and nothing compared the headers with the schedule.

**Fix.** `status` warns while no header at the latest header's height names the scheduled producer. That raises `WitnessRelayWarnings`.

**Cost.** The warning also shows between a failover of the latest block and its new header.

**Test.** `warns_while_the_latest_header_contradicts_the_schedule` in `crates/relay/tests/node/warnings.rs`.
