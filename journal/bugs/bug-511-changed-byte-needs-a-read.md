# Bug 511: only a read finds a changed byte in a witness file

**Found by** a language model, reviewing its own scan of the files.

**Symptom.** An archive showed 0 missing for a damaged file. The repair began at the first read, when peers may no longer have the witness.

**Cause.** `check_file` compares only a file's length.

**Fix.** An archive's writer verifies 64 chunks every 500 ms, and each file's announcement, unless a write is due or a live witness is arriving. A failure starts the repair of a failed read.
A pass ends at the file that was highest at its start, because an archive can grow faster than it verifies. The first pass begins at a random height, which needs no stored cursor.

**Cost.** Up to 8 MiB/s of reads at an archive. A pass over 1 TB takes at least 33 hours, and the count can be 0 until it reaches the damage.

**Test.** `archive_finds_a_changed_byte_without_a_read_while_no_live_witness_arrives` in `crates/body-store/tests/body_queue.rs`.
