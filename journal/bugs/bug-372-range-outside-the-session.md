# Bug 372: a range did not belong to its session

**Found by** a language model that wrote none of the code, testing the clients on real processes.

**Symptom.** A Rust range continued through a rollback, and failed with a false `stale_epoch` when the relay lost its disk. In Go and Python, an emptied relay got neither
the headers of a range nor their roots.

**Cause.** The Rust range was a call of `Client`, without the session's epoch or instance. No session remembered a range's headers.

**Fix.** Each page's headers join the session's state. `Session::sync_witnesses` is new, and the call on `session.client()` is the same one. A range of a plain `Client`
keeps the first epoch that the relay reports.

**Cost.** A range of 2,000 witnesses of 1 KiB takes 1.1 to 1.4 times as long.

**Test.** `test_range_follows_the_epoch_through_an_outage` and `test_empty_relay_gets_the_headers_and_roots_of_a_range` in `tests/test_conformance.py`.
