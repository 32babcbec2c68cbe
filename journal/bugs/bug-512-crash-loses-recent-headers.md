# Bug 512: a crash loses the headers of the last 3 s

**Found by** a language model that wrote none of the code, in the final check of 0.5.0.

**Symptom.** A post of headers succeeded, and after a crash their reads got `awaiting_header` until the next post.

**Cause.** A header waited up to `DEFERRED_RECORD_DELAY_US` for a write, and the reply did not.

**Fix.** The header applies in memory at once, and the reply waits for its commit: [the decision](../durable-updates.md#headers). On a failing or slow disk the reply has `"durable": false`. A call that a read follows does not wait ([bug 537](bug-537-read-waits-for-header-commit.md)).

**Cost.** One commit for each post that changes a header.

**Test.** `confirmed_header_survives_an_immediate_crash` and `post_of_a_header_reports_whether_it_is_durable` in `crates/relay/tests/node/headers.rs`.
