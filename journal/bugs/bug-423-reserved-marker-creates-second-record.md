# Bug 423: a reserved marker created a second record

**Found by** a language model that wrote none of the code, testing the fixes of bugs 410 to 422 on real processes.

**Symptom.** A first start failed, and the operator imported the key into another record directory. Back in the first directory, the relay created an empty record, and could sign a block twice. The fix of [bug 418](bug-418-killed-first-start-needs-import.md) caused it.

**Cause.** An import and a start removed only the marker that was reserved for their own record.

**Fix.** Before a key can sign, every reserved marker beside its file is removed.

**Test.** `an_import_elsewhere_ends_an_unfinished_first_start` in `crates/relay/tests/node/signing_imports.rs`.
