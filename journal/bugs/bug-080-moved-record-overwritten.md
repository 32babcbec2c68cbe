# Bug 80: A running signer overwrote a signing record that was moved to it

Found by a language model testing the operator's procedures.

**Symptom.** The operator started a signer and then moved the relay's record to it, in the order of the manual. Other bytes for a signed
block got 200, and that signature destroyed the record's only copy.

**Cause.** A commit took a replaced file for a removed one, and wrote its own rows over it. Records were read only at the start.

**Fix.** Before each signature, and once a second, the key compares the inode, length and modification time of its record and of the
neighboring ones with what it last saw. It merges what has changed, and writes a new file from memory. That covers a rename over the
record, a copy into it, and a record with another name. A file that cannot be read, such as a partial copy, stays unchanged, and nothing
is signed until it is complete or removed. A commit that finds its file replaced fails. `state.redb` still replaces a foreign file,
because the running relay's state is the newer one.

The first version had every key list its directory each second, and read every neighboring record at the start. With 200 keys in one
relay that was quadratic, and a load test ran out of time. A directory is now listed only after it has changed, and a process remembers
which keys each record has. `a_start_reads_each_record_a_few_times_however_many_keys_share_the_directory` checks the second.

**Cost.** A few `stat` calls per signature, and per key and second.

**Test.** `merges_a_record_that_is_moved_or_copied_to_a_running_signer` in `crates/relay/tests/node/signing_records.rs`.
