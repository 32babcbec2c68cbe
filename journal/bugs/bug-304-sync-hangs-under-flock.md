# Bug 304: `sync` hung under a lock on its directory

**Found by** a language model that wrote none of the code, testing the relay's surroundings.

**Symptom.** `flock DIRECTORY witness-relay sync -o DIRECTORY` waited for its own parent.

**Cause.** It locked the user's directory for each write.

**Fix.** It locks the partial file of the block.

**Cost.** None.

**Test.** `commands_ignore_a_lock_on_their_directory_and_hidden_files` in `crates/relay/tests/node/archive_files.rs`.
