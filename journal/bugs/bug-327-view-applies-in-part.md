# Bug 327: `PUT /v1/chain` applies in part

**Found by** a language model that wrote none of the code, testing the core. Another found the case of a crash.

**Symptom.** A refused view durably applied all but its last 256 headers. So could a cancelled handler or a crash, which left a new header beside the old
turn. Finalizing 60,000 headers in this call delayed live reads.

**Cause.** The headers were posted in batches before the view, so that their roots preceded any choice.

**Fix.** The view applies first, in one step with the headers that depend on it. A task of its own then posts the others, and raises finality in
steps. Validating first and keeping the old order was the first fix, and failed for a crash.

**Cost.** A long list whose last header depends on the view takes one hold of the core's lock. A post of headers waits for those of a view. A crash
before the reply can still lose later headers, as in any post, and steps of finality.

**Test.** `refused_view_applies_none_of_its_many_headers`, `no_header_of_a_view_precedes_its_turns` and `view_applies_wholly_although_its_handler_is_cancelled` in
`crates/relay/tests/node/headers.rs`. The last overtakes the request: neither a reset connection nor a dropped embedded call cancelled the old handler.
