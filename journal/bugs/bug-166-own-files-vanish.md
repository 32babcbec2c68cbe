# Bug 166: Own witness files that vanished under a running relay were not restored

**Found by** a language model testing storage.

**Symptom.** After an unfinalized `.own` file was removed or truncated, the producer did not write it again, although its memory or a peer had the witness.

**Cause.** Only a start, a read or a lack of space looked at the files. The other copies are caches, and could be gone by then.

**Fix.** The writer checks the length of each pinned file every 5 s, and treats a missing or short one like a damaged one. The repair keeps the file's `published` mark.

**Cost.** One `stat` per unfinalized own witness every 5 s. Damage that keeps the length is still found only by a read.

**Tests.** `restores_files_that_are_removed_or_truncated_while_it_runs` in `crates/relay/tests/node/own_bodies.rs`.
