# Bug 141: An unreadable record of another key stopped signing without an explanation

Found by a language model testing the fixes of storage and signing.

**Symptom.** Root copied another key's record, with mode 0600 and without its key file, into a signer's directory. The signer's own key
then got 503 with "Permission denied".

**Cause.** Since the fixes of bugs 15 and 80, a key reads every record in its directory. If it can read neither the file nor a key of
that name, the file may be its own record under a former name.

**Fix.** The refusal stays, because ignoring the file could permit a second signature, which is worse. The error now says why the file
matters and gives both remedies, and the manual lists the case. Signing resumes without a restart.

**Cost.** The key signs nothing until the operator acts. `9b6254a` kept signing.

**Tests.** `signs_beside_an_unreadable_record_of_an_absent_key` is expected to fail, and shows the refusal. The message is checked by
`a_start_that_a_record_prevents_converts_no_store_and_names_the_remedy` in `crates/relay/tests/node/signing_records.rs`.
