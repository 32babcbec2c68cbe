# Bug 146: A moved record was refused after a trial start

Found by a language model testing the fixes of storage and signing.

**Symptom.** The operator started and stopped a new signer, and then moved the relay's record to it. The start failed with "missing or
an earlier copy".

**Cause.** The fix of bug 15 compared the generations of unrelated records, although the replaced one had no entry to lose.

**Fix.** The `.location` file has generation 0 while the record is empty. It gets the real one with the first entry, before that
signature is returned.

**Cost.** The first signature of a key writes one more file.

**Test.** `a_moved_record_may_replace_one_without_entries` in `crates/relay/tests/node/signing_records.rs`.
