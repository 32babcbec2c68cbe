# Bug 295: A new archive applied the default cap at its start

**Found by** a language model that wrote none of the code, testing storage and operations.

**Symptom.** A relay that was restarted as an archive, or had lost `bodies/archive`, deleted all but 16 GiB.

**Cause.** The start applied the cap before any roster. The marker was written once in a process, at the first write.

**Fix.** The role is unknown until the marker or a roster says archive, or the relay has caught up. No cap or retention applies before. The writer restores the marker before each write and every 5 s.

**Cost.** A lowered `disk_cache_mib` applies at readiness instead of at the start, and writes before it can exceed the cap.

**Test.** `manual_steps_make_and_end_an_archive` in `crates/relay/tests/node/archive_files.rs`, and `applies_the_cap_only_once_the_relay_is_known_to_be_no_archive` and `archive_restores_its_marker_with_its_directory` in `crates/body-store/tests/body_queue.rs`.
