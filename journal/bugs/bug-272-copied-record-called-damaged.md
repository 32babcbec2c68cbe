# Bug 272: an intact copy of a signing record was called damaged

**Found by** a language model moving keys between hosts at random, on real processes: 6 of 120 runs.

**Symptom.** A key returned to a host where it had been before. Its record was copied over the one that had been left there. The start failed with
"it is damaged: its last commit is 14, but 16 was confirmed".

**Cause.** The replaced file's `.lock` file had stayed. Both files descended from one record, so they had the same `database_id`, but each had counted its own commits.

**Fix.** The refusal stays: a backup that was restored over the record leaves the same files, and could allow a second signature. The message now names both
causes and the `.lock` file, and `docs/storage.md` says when to delete that file.

**Test.** The error of an earlier copy is checked in the tests of `crates/relay/src/storage/database/tests.rs`.
