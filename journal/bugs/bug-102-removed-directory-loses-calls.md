# Bug 102: After the data directory was removed, confirmed calls were lost

Found by two language models, one testing storage and one testing the operator's procedures.

**Symptom.** A resent schedule and finality got 200 while no `state.redb` existed, and a clean restart lost both. The removed own files
still counted toward `unfinalized_limit_mib`.

**Cause.** Only a commit noticed the removal, and a repeated call has no new record to commit.

**Fix.** Every confirmation checks that the file is in place, and rewrites it and the chain's marker if not. The disk cache drops the
entries of missing files when it recreates its directory, and before it refuses a publish for lack of space. Own bodies are then repaired.

**Cost.** Two `stat` calls per confirmation.

**Test.** `restores_a_removed_data_directory_before_it_confirms_a_repeated_call` in `crates/relay/tests/node/disk_faults.rs`.
