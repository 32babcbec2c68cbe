# Bug 15: A signing record was tied to a path, not to its key

Found by three language models, testing the operator's procedures, commitments, and earlier leads. A part was known before.

**Symptom.** A record that was moved into or out of `signing_record_directory` was ignored, and the key signed a second witness. So was
a record after a change of that setting, or with a hard link to the key. A new key in an old key's file inherited its entries.

**Cause.** The record was whatever file had one expected name, and the name differs between the two locations.

**Fix.**

- Every row names its key. A start reads all of the chain's records in the record's and the key's directories, and copies that key's
  rows. An unreadable one stops the start, unless it is named after another key.
- Each start raises the record's generation, and stores it with the record's path in a `.location` file beside the key. The next start
  reads that record too, and refuses if no file has reached the generation: the record is lost, left behind, or an earlier copy.
- An extended attribute of the key file has the same content, for a hard link or a rename into another directory. It only finds a
  record. A refusal because of it could not be lifted by deleting a file.

**What no fix can cover.** A bare copy of a key is byte for byte a key that has never signed. The same holds for a read-only key whose
record directory is lost. With no record, no `.location` file and no peer that remembers the block, every input of the node is equal in
both cases, so a rule that refuses one refuses every new producer. A marker from `key generate` would be copied with the key. There
the refusal is catch-up's: a node signs nothing until its peers have reported the height.

**Cost.** To give up a lost or damaged record, the operator deletes the `.location` file too. A start reads the neighboring records.

**Tests.** `crates/relay/tests/node/signing_records.rs`: the two `finds_` tests,
`a_renamed_key_keeps_its_entries_and_its_successor_gets_none` and `refuses_to_start_with_a_missing_or_earlier_record`.
`a_bare_copy_of_a_key_refuses_other_bytes` is expected to fail, and shows the case that remains.
