# Bug 431: The repeat of a failed header correction was confirmed without being durable

Found by a language model that wrote none of the code, testing the HTTP API and embedding.

**Symptom.** A post that corrected a header's root got 507 or timed out. Its repeat got 200 at once, and after a crash a read returned the bytes that the confirmed root excludes.

**Cause.** `is_header_correction` compares the post with memory, which the failed post had changed. The same held for a correction in a failed `PUT /v1/chain` or `POST /v1/sync`.

**Fix.** `HeaderCorrections` keeps each corrected block until a later sync of the records has succeeded, and every post of such a block waits for the disk.
The other idempotent calls were checked for the same mistake. The view, schedule, finality, rosters, bans, pins and verdicts wait for the record queue also if they change nothing,
and that queue keeps what a commit has failed to write. A repeated publish writes its body again, and a repeated import syncs the stored file.
Making every post wait while any record is pending was rejected: a full disk would then refuse all headers, and so all reads.

**Cost.** One map lookup for each posted header.

**Test.** `repeat_of_a_failed_correction_succeeds_only_when_it_is_durable` in `crates/relay/tests/node/headers.rs`.
