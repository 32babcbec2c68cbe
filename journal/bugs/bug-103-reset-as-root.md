# Bug 103: `finality reset` as root prevented the next start

Found by two language models testing the operator's procedures.

**Symptom.** With umask 027, the service's user could no longer read `state.redb` or the signing record. And with a wrong
`data_directory`, the command reported that nothing had changed, and exited with 0.

**Cause.** Every opening for a write copies the rows into a new file, which belonged to the caller. A missing store counted as empty.

**Fix.** A new database or lock file takes the owner and the mode of the database that exists. Only a file that the process has just
created exclusively is changed, so a symbolic link cannot redirect that. The command fails without a `state.redb`.

**Cost.** A relay with an emptied data directory must be started once before its signing record can be reset.

**Test.** `a_reset_needs_a_store_and_keeps_its_owner` in `crates/relay/tests/node/signing_records.rs`. Only as root can it give the
store another owner.
