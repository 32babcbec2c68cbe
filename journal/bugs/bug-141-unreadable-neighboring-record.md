# Bug 141: An unreadable record of another key stopped signing without an explanation

Found by a language model testing the fixes of storage and signing.

**Symptom.** Root copied another key's record, with mode 0600 and without its key file, into a signer's directory. The signer's own key
then got 503 with "Permission denied".

**Cause.** Since the fixes of bugs 15 and 80, a key reads every record in its directory. If it can read neither the file nor a key of
that name, the file may be its own record under a former name.

**Fix.** Once a process has made a new signature, it skips such a file at that height and above, and logs a warning. The key was already signing
there without the file, so either the file is another key's, or the key was moved without its record. The file is merged as soon as it is readable.
Otherwise the error says why the file matters and gives both remedies, and signing resumes without a restart.

**What no fix can cover.** Before that signature, take a key that has returned from another host with its record, copied by root under the key
file's name there. Its old record and `.location` file are still here, and agree. Everything that the process can read is then the same as beside
another key's record, and ignoring the file would permit a second signature. So the generation cannot prove that the own record is complete.

**Cost.** A key that has not signed since the start signs nothing until the operator acts. `9b6254a` kept signing.

**Tests.** In `crates/relay/tests/node/signing_records.rs`: `a_key_in_use_keeps_signing_beside_an_unreadable_record_and_merges_it_after_a_repair`,
`a_start_that_a_record_prevents_converts_no_store_and_names_the_remedy`, and the expected failure `signs_beside_an_unreadable_record_of_an_absent_key`.

**Closed in 0.5.0.** With [No record, no signature](../signing-record.md), a key reads no other record, except once in the conversion to store format 3. `signs_beside_an_unreadable_record_of_an_absent_key` passes.
