# Bug 296: The manual's steps did not end an archive

**Found by** a language model that wrote none of the code, testing storage and operations.

**Symptom.** After the three steps the node was an archive again, and at its cap stored nothing new.

**Cause.** `apply_archive_entries` also read the previous roster.

**Fix.** It reads the active and the pending ones.

**Cost.** None.

**Test.** `manual_steps_make_and_end_an_archive` in `crates/relay/tests/node/archive_files.rs`.
