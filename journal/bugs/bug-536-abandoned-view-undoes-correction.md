# Bug 536: a long view whose client has gone undoes a later correction

**Found by** a language model that wrote none of the code, testing the fixes of storage.

**Symptom.** A `PUT /v1/chain` with 20,000 headers timed out. A later call corrected one of them and got 200, and then reads got `header_mismatch`. A dropped future of the embedded API did the same.

**Cause.** A view took its position in the order of calls only after its parsing and staging. A long post or range had none.

**Fix.** Each call with headers gets a sequence number when its body has arrived, and collects the headers that later calls apply. It applies what its own header would have become after them (`api/call_order.rs`).
Skipping its header instead would lose a root that the later post does not repeat. Holding `view_lock` during the staging would make live headers wait for the disk.

**Cost.** A map lookup for each header. A request whose body arrives after the later call still needs `Request-Sequence`.

**Test.** `long_view_keeps_the_headers_that_are_posted_while_it_is_staged` in `crates/relay/tests/node/stalled_commits.rs`.
