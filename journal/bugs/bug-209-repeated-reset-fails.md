# Bug 209: A repeated `finality reset` failed if the data directory had been emptied

**Found by** a language model testing the fix of [bug 188](bug-188-abandoned-state-outlives-reset.md). No release had it.

**How it showed.** The first call lowered the signing record and exited with 0. The second exited with 1: "state.redb does not exist".

**Cause.** Only a change counted as evidence that the configuration belongs to a relay that has run.

**Fix.** A signing record, the start marker or the body directory counts. The warning about the missing store stays.

**Test.** `reset_lowers_the_signing_record_of_an_emptied_data_directory` in `crates/relay/tests/node/rollbacks.rs`.
