# Bug 55: `Session` resent the wrong state, and a failed resend blocked reads

Found by a language model testing the clients.

**Symptom.** It undid `finality reset`, dropped a corrected roster, and restored an abandoned branch as the tip. After one 507, it read
nothing.

**Cause.** It kept the highest finality, the first roster of a version, and headers by height. One flag covered all state, so any failure
repeated everything before each read.

**Fix.** Each update has its own delivery state, and a later one replaces what it corrects. Headers keep the order of the calls. The session
asks for the instance before it sends, because a new header that reached a restarted relay first would not be its tip. A confirmed finality
is not resent to a relay that has stored a lower one: a restored disk and a reset look alike, and only too high a finality does harm. A 507
counts as delivered to that instance, which has applied the update and retries the write itself. Reads do not wait for verdicts or finality.

**Cost.** One request to `/healthz` per update. A relay with a restored disk keeps its older finality until the next `put_finalized`.

**Tests.** `does_not_undo_a_finality_reset`, `delivers_the_last_roster_of_a_version_from_an_outage`,
`resends_headers_in_the_order_of_the_calls` and `reads_with_a_full_disk_and_resends_what_was_not_written` in
`crates/relay/tests/node/session_faults.rs`.
