# Bug 213: `config check` passed although a start could not open a file

**Found by** a language model testing the operator's tools.

**Symptom.** After root had restored a data directory, the check passed as the service's user, and `run` exited with an error that named no
file. `finality reset` as root, without a `state.redb`, left such a file itself.

**Cause.** The check only read the lock files, and did not list `bodies`. Each start opened the chain's marker for writing. A new lock file took
its owner only from its database.

**Fix.** The check opens each lock file for writing and lists `bodies`, and the error names the file. An existing marker is not opened.
A lock file without a database gets the owner of its directory.

**Cost.** None.

**Tests.** `config_check_agrees_with_a_start_on_inaccessible_files` and `a_reset_without_a_store_leaves_a_lock_file_of_the_directory_owner` in
`crates/relay/tests/node/durability.rs`.
