# Bug 515: an archive's start time and memory grow with its witnesses (open)

**Found by** a language model that wrote none of the code, testing storage. Another measured it.

**Symptom.** With 1,300,000 witnesses and their headers, a start takes 44 s of CPU time and 3.5 GiB, of which 1.5 GiB stay (one loaded machine).

**Cause.** A start loads the commitment, header and index entry of every final witness.

**Fix.** None yet. Untried: keep the final ones on disk, outside the core.

**Test.** The expected failure `memory_of_an_archives_start_does_not_grow_with_its_witnesses` in `crates/relay/tests/node/archive_files.rs`: 8,000 witnesses add 15 MiB, with a bound of 48. The ignored `measure_start_of_a_large_archive` gives the times.
