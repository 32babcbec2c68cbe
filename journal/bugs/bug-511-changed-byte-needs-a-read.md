# Bug 511: only a read finds a changed byte in a witness file (open)

**Found by** a language model, reviewing its own scan of the files.

**Symptom.** An archive shows 0 missing for a damaged file. The repair begins at the first read, when peers may no longer have the witness.

**Cause.** `check_file` compares only a file's length.

**Fix.** None yet. Untried: the scan verifies the chunks at a limited rate.

**Test.** The expected failure `reports_a_changed_byte_without_a_read` in `crates/body-store/tests/body_queue.rs`.
