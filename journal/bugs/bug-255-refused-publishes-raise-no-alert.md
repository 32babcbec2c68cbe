# Bug 255: A producer that refused every publish was ready, and raised no alert

**Found by** a language model testing the monitoring.

**Symptom.** At `unfinalized_limit_mib`, each publish got 507. `/readyz` was 200, `storage_errors_total` stayed 0, and no alert fired.

**Cause.** Readiness covered only the signer and its record, and a refusal before any write was not counted.

**Fix.** The next height's producer is not ready while the commitment store is full or cannot be written, or while the witness of its latest refused
publish still does not fit. That publish must be for the next height or the tip (see also [bug 284](bug-284-readiness-ignores-disk-fault.md)). `storage_errors_total`
counts these refusals.

**Cost.** The next witness's size is unknown, so a producer near the limit is ready until its first refusal.

**Test.** `producer_is_not_ready_while_it_refuses_its_block_for_lack_of_space` in `crates/relay/tests/node/reports.rs`.
