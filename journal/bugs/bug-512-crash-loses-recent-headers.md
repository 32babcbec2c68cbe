# Bug 512: a crash loses the headers of the last 3 s (open)

**Found by** a language model that wrote none of the code, in the final check of 0.5.0.

**Symptom.** A post of headers succeeds, and after a crash their reads get `awaiting_header` until the next post.

**Cause.** A header waits up to `DEFERRED_RECORD_DELAY_US` for a write.

**Fix.** None. A durable post would put an fsync between a header and its read, and a full disk would refuse it: [the decision](../archive-survey.md#left-as-it-is). A `Session` posts the unfinalized headers again.

**Test.** The expected failure `confirmed_header_survives_an_immediate_crash` in `crates/relay/tests/node/headers.rs`. There, `header_releases_a_witness_while_nothing_can_be_written_and_is_stored_later` shows that the timeout writes it.
