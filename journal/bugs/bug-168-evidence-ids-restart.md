# Bug 168: Evidence IDs restarted after a lost store

**Found by** a language model testing the API.

**Symptom.** After the data directory was emptied, `GET /v1/evidence?after=CURSOR` silently skipped as many new items as the old store had had.

**Cause.** The store held the only record of the last ID.

**Fix.** Each start continues above both the stored ID and the Unix time in microseconds, which also covers a restored backup. Such IDs fit a double.
Refusing a cursor above the last ID would fail once new items had overtaken it.

**Cost.** IDs are large and not consecutive. A lost store together with a clock that is set back can still repeat them.

**Tests.** `evidence_cursor_skips_nothing_after_a_lost_store` in `crates/relay/tests/node/reports.rs`.
