# Bug 514: a signed publish gets 507 for its commitment (partly open)

**Found by** a language model, testing its own fix of [bug 307](bug-307-released-reserve-is-taken.md).

**Symptom.** Another program filled the disk during a signature. The witness was stored, but the publish got 507 with `signed: true`: in 10 of 10 runs with a new `state.redb` on tmpfs.

**Cause.** The reserve holds the witness's blocks, but none for the commitment's record: `state.redb` is sparse.

**Fix.** Before it signs, a publish allocates the holes of `state.redb`, and 1 MiB beyond its end.
Releasing space after the failed commit was no option: that commit requires a copy of the whole store, and the other program takes what is released. Nor was a reply without the commit, because the relay would confirm a witness that it does not serve.

**Cost.** One `stat` for each publish. A producer's `state.redb` occupies its whole length and 1 MiB.

**Test.** `stores_a_witness_although_*` in `crates/relay/tests/node/disk_quotas.rs`, which need root.

## Open

A copy-on-write file system needs new blocks for each overwrite, and NFS before 4.2 has no `fallocate`. Beside another own witness, or without `O_TMPFILE`, the witness's blocks are released, and can be taken. These races have no test.
