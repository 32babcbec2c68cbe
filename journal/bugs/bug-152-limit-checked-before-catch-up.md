# Bug 152: A publish during catch-up was checked against the wrong witness limit

**Found by** a language model reading the code for bug 137.

**How it showed.** A private producer that had yet to hear its sentry refused 129 MiB with a final 413, although the roster might allow it. By the code, a
publish that waited for catch-up also kept the default limit after the sentry had reported a lower one.

**Cause.** The API read the limit before it waited for catch-up.

**Fix.** It reads the limit afterwards (`receive_upload` in `crates/relay/src/api/publish.rs`).

**Cost.** A relay that is not ready answers an oversize publish with 503, and with 413 once it is.

**Test.** `publish_during_catch_up_is_checked_against_the_limit_of_the_sentry` in `crates/relay/tests/node/rosters.rs`.
