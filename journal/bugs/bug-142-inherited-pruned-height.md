# Bug 142: A new key inherited the pruned height of a converted record

Found by a language model testing the fixes of storage and signing.

**Symptom.** After an upgrade and a rollback, a new key in the old key's file got 409 `finalized` at heights that it had never signed.

**Cause.** The finalized height of store format 1 names no key. It stayed in the converted file, and applied to every later user of
that file.

**Fix.** It applies only to the key that converts the file, and to keys with entries from before the conversion.

**Cost.** None. A key that takes over the file before its conversion still inherits the height, as in `9b6254a`: format 1 does not say
whose entries it has removed. So `finality reset` advises another file name.

**Test.** `a_new_key_does_not_inherit_the_pruned_height_of_a_converted_record` in `crates/relay/tests/node/signing_records.rs`.
