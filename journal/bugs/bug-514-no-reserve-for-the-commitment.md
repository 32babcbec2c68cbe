# Bug 514: a signed publish gets 507 for its commitment (open)

**Found by** a language model, testing its own fix of [bug 307](bug-307-released-reserve-is-taken.md).

**Symptom.** Another program fills the disk during a signature. The witness is stored, but the publish gets 507 with `signed: true`: in 10 of 10 runs with a new `state.redb` on tmpfs.

**Cause.** The reserve holds the witness's blocks, but none for the commitment's record. Beside another own witness, or without `O_TMPFILE`, the witness's blocks are released too, and can be taken.

**Fix.** None yet. Untried: confirm the publish once its file is durable, because a start restores the commitment from it.

**Test.** The expected failure `publish_succeeds_although_another_file_takes_all_space_during_its_signature` in `crates/relay/tests/node/disk_quotas.rs`, which needs root. The races for released blocks have no test.
