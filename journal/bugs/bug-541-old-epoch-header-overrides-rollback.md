# Bug 541: a header of the old epoch replaces that of a confirmed rollback

**Found by** a language model that wrote none of the code, testing the fix of [bug 536](bug-536-abandoned-view-undoes-correction.md). No release had it.

**Symptom.** While the relay parsed a long rollback, a second client repeated an old header in the old epoch. Both got 200, and reads got `header_mismatch`, also after a restart.

**Cause.** An open call merged the headers of all calls that had arrived after it, whatever their epoch.

**Fix.** Those headers are keyed by epoch, and a call merges only the ones of its own (`api/call_order.rs`).

**Cost.** 8 bytes for each collected header.

**Test.** `rollback_replaces_the_headers_of_the_old_epoch_that_are_posted_while_it_is_parsed` in `crates/relay/tests/node/stalled_commits.rs`.
