# Bug 373: calls outlived their deadline and a rollback

**Found by** a language model that wrote none of the code, testing the clients on real processes.

**Symptom.** With a paused relay and `timeout_s` = 5, a Python read ended after 12 s and a publish after 50 s, with a retryable error instead of `stale_epoch`. A rollback
ended no Rust update in progress.

**Cause.** Python checked the deadline and the epoch only between requests. Rust watched the epoch only in reads and publishes.

**Fix.** Each wait of a Python socket checks its call every 50 ms. Every Rust call runs within its epoch.

**Cost.** A Python transfer that is still running 0.5 s after `timeout_s` now fails.

**Test.** `test_calls_end_while_the_relay_is_paused` in `tests/test_conformance.py`.
