# Bug 16: Damage to an open signing record got a valid checksum

Found by a language model testing dependencies and file systems.

**Symptom.** One bit of an entry's `block_hash` flipped while the signer ran. After a restart without an error, the key signed other
bytes for that block.

**Cause.** redb verifies checksums only when it opens a file. It read the page unverified, changed a neighboring row, and wrote the
page with a new checksum. `state.redb` had the same fault.

**Fix.** Each commit stores the sum of all rows' hashes. The sum is kept in memory and updated with the changes, so damage cannot enter
it consistently. It is verified whenever the rows are loaded or copied. A checksum in each row was rejected, because it misses a row
that disappears. The running signer decides from memory, so the damage cannot affect it before that.

**Cost.** One or two short hashes per changed row, and a field of store format 2.

**Test.** `reports_damage_that_a_later_commit_has_rewritten` in `crates/relay/src/storage/database/tests.rs`.
