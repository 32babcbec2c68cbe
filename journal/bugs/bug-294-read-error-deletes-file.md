# Bug 294: A read error deleted an intact file

**Found by** a language model that wrote none of the code, reviewing 0.5.0, and two that tested storage and operations.

**Symptom.** Restored files had the wrong owner. Each read, also by a peer, deleted the only copy. An archive also deleted a file of which only the Merkle paths were damaged.

**Cause.** Every error but EMFILE, ENFILE and ENOMEM counted as damage, and only pinned files were exempt.

**Fix.** A failed read makes any file a suspect, which is not served and is verified again. The core keeps its commitment. Damaged paths are recomputed. Only a relay that is no archive deletes a file, and only if it has read other bytes or a short length.

**Cost.** An unreadable file is tried once a minute until it is evicted or replaced.

**Test.** `read_error_deletes_nothing_and_the_body_is_served_again_after_it`, `only_a_cache_deletes_a_damaged_file_without_a_replacement` and `recomputes_merkle_paths_that_are_damaged_or_cut_off` in `crates/body-store/tests/body_queue.rs`.
