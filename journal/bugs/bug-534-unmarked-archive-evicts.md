# Bug 534: an archive without its marker and roster evicts on a full disk (open)

**Found by** a language model, reviewing its own [rule for deletions](../witness-deletions.md).

**Symptom.** The oldest witnesses are deleted before the relay has caught up. That takes the loss of `bodies/archive`, no roster on disk that lists it as an archive, and a full disk.

**Cause.** A relay must write its store to learn its role, so a full disk evicts while the role is unknown.

**Fix.** None. Nothing on such a disk tells an archive from a cache, and without that eviction no cache could start on a full disk.

**Test.** The expected failure `archive_without_its_marker_and_roster_evicts_nothing_for_a_full_disk` in `crates/body-store/tests/body_queue.rs`.
