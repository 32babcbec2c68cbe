# Bug 437: The warning about a stalled disk outlived the stall

Found by a language model that wrote none of the code, testing the HTTP API and embedding.

**Symptom.** After a client had given up an import during a stall, the warning stayed until a restart.

**Cause.** `watch_write` had to run to its end, and the import's handler, which the relay cancels 30 s after a FIN, awaited it.

**Fix.** `watch_write` runs in a task of its own. A guard that clears the count on cancellation would have hidden a write that still hangs.

**Cost.** One task for each watched write.

**Test.** `stall_warning_ends_although_the_client_of_the_write_has_gone` in `crates/relay/tests/node/disk_faults.rs`. Its first version reset the connection, and passed without the fix: a reset does not cancel the handler sooner than a FIN.
