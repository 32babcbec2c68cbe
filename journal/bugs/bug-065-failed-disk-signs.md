# Bug 65: A producer whose disk had failed still signed and announced

Found by a language model testing storage.

**Symptom.** The data volume rejected all writes, and the signing record was on another. A publish got 507 with `signed: true`. Peers
accepted a commitment whose witness nobody could serve.

**Cause.** The only check before the signature was for free space.

**Fix.** If the commitment store's latest write failed, a publish repeats it and needs it to succeed. A failure that no write has
revealed yet is found by writing one byte to a temporary file. A disk that fails after that, or only in an fsync, still gives 507 with
`signed: true`, and the same bytes can be published at a standby.

**Cost.** One temporary file per publish, without an fsync.

**Test.** `signs_nothing_while_the_data_directory_rejects_writes` in `crates/relay/tests/node/disk_faults.rs`.
