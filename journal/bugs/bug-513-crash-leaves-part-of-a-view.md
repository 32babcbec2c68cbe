# Bug 513: a crash during `PUT /v1/chain` leaves a part of it

**Found by** a language model, reviewing its own fix of [bug 327](bug-327-view-applies-in-part.md).

**Symptom.** After a crash before the reply, the finality was between the old and the new one, or later headers of the call were absent.

**Cause.** Finality rises by 1,024 headers in each commit, and a long list of headers has several commits, so that neither delays a live block.
Also, the driver queued the records of one call of the core one by one, so a commit could fall between them.

**Fix.** The new headers are staged first. The first commit of the view has a `PendingUpdate` that names the rest of the call, which a start completes. The records of one call of the core are in one commit: [the decision](../durable-updates.md#views).

**Cost.** The new headers of a long view are written twice, and the view waits for one commit for every further 2,048 of them. 0.5.0 refuses a store that has a `PendingUpdate`.

**Test.** `view_applies_wholly_or_not_at_all_across_a_crash` and `start_completes_the_headers_of_*` in `crates/relay/tests/node/headers.rs`;
`no_batch_has_a_part_of_the_records_that_are_queued_atomically` in `crates/relay/src/storage/record_queue.rs`.
