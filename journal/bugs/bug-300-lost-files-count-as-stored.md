# Bug 300: Truncated and removed files counted as stored

**Found by** a language model that wrote none of the code, testing storage.

**Symptom.** An archive showed 0 missing, and fetched nothing until a read.

**Cause.** The start indexed names without lengths, and only pinned files were checked later.

**Fix.** The start checks each length, and the writer scans all files in steps of 20 ms.

**Cost.** One `stat` for each file at a start, and up to 4% of a core for the scan. A changed byte is still found only by a read.

**Test.** `reports_truncated_and_removed_files_without_a_read` in `crates/body-store/tests/body_queue.rs`.
