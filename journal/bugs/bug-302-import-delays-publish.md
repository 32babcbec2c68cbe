# Bug 302: Imports delayed live publishes

**Found by** a language model that wrote none of the code, reviewing 0.5.0, and two that tested storage and its surroundings.

**Symptom.** A live block took 2.4 to 3 s during an import, or 35 s if the imports had no commitments.

**Cause.** Imports held the publishes' memory budget while they waited for commitments.

**Fix.** They have a budget of their own.

**Cost.** Up to 128 MiB more memory during an import.

**Test.** `imports_that_wait_for_commitments_delay_no_publish` in `crates/relay/tests/node/archive_files.rs`.
