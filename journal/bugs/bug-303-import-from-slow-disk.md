# Bug 303: Imports from a slow disk timed out

**Found by** a language model that wrote none of the code, testing the relay's surroundings.

**Symptom.** At 100 MiB/s, 7 of 24 files got 408. The command also failed on the `._*` files of macOS.

**Cause.** Sixteen uploads read their files on one thread, and the waiting ones made the relay end a silent one after 0.5 s.

**Fix.** The command reads one file at a time, whole, before its upload, and skips hidden files. A waiting import ends no other.

**Cost.** The command holds up to 128 MiB and one witness in memory.

**Test.** `slow_import_is_not_ended_by_a_waiting_one` and `commands_ignore_a_lock_on_their_directory_and_hidden_files` in `crates/relay/tests/node/archive_files.rs`.
