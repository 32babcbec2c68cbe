# Bug 15: A signing record was tied to a path, not to its key

Found by three language models, testing the operator's procedures, commitments, and suspected faults. A part was known before.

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
- A commitment of the key that its record lacks proves that the record is incomplete. The key then refuses new blocks
  [at or below it](bug-208-record-signs-below-known-block.md), and a later block that [the headers have passed](bug-196-record-check-bypassed.md).

**What no fix can cover.** A bare copy of a key is byte for byte a key that has never signed. The same holds for a read-only key whose
record directory is lost. With no record, no `.location` file and no peer that remembers the block, every input of the node is equal in
both cases, so a rule that refuses one refuses every new producer. There the refusal is catch-up's: a node signs nothing until its
peers have reported the height. Each place for a marker fails:

- "Unused", beside the key, from `key generate` and `init`, with a refusal if both it and the record are missing. A documented import,
  and a `9b6254a` key that no relay has opened yet, are a key file alone too. They would be refused, as would a new key that is copied to its host.
- "Unused", inside the key file. A copy has it too.
- "Used", written into the key file at the first signature. A backup or a secret store holds the file from before that, and a read-only
  key never gets it. It would catch only later copies, and the relay would rewrite a secret that cannot be replaced, in a documented format.
- An extended attribute. `cp`, `scp` and secret stores drop it.

Nor can a new record refuse every height up to the chain's tip. A new producer whose relay starts late has the same headers, and its
blocks would never get a witness. A key with an incomplete record must sign at the tip, or it would never sign again:
a tip that it signed with the lost record, and that no reachable peer has, looks like one that it has yet to sign. Waiting until the
known blocks are final would only postpone that signature, because the validator retries. Refusing the rest of the turn would stop a
chain with one long turn after the documented removal of a lost record.

Only state outside the key's host can decide: the peers, or one separate signer.

**Cost.** To give up a lost or damaged record, the operator deletes the `.location` file too. A start reads the neighboring records.
A key that has lost its record cannot publish late the blocks that precede its next signature.

**Tests.** `crates/relay/tests/node/signing_records.rs`: the two `finds_` tests,
`a_renamed_key_keeps_its_entries_and_its_successor_gets_none` and `refuses_to_start_with_a_missing_or_earlier_record`.
`a_key_that_has_signed_without_its_record_refuses_blocks_that_the_chain_has_passed` and `a_new_key_signs_blocks_that_the_chain_has_passed`.
`a_bare_copy_of_a_key_refuses_other_bytes` and `an_incomplete_record_refuses_other_bytes_for_the_tip` are expected to fail, and show the cases that remain.

**Closed in 0.5.0.** [No record, no signature](../signing-record.md) replaced the search, the generations and the `.location` file. A bare key is refused, and `key import` supplies the missing fact. The marker that was rejected above works because it names its own inode. The tests are in `crates/relay/tests/node/signing_imports.rs`.
