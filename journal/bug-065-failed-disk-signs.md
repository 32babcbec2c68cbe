# Bug 65: A producer whose disk had failed still signed and announced

Found by a language model testing storage.

**Symptom.** The data volume rejected all writes, and the signing record was on another. A publish got 507 with `signed: true`. Peers
accepted a commitment whose witness nobody could serve.

**Cause.** The only check before the signature was for free space.

**Fix.** If the commitment store's latest write failed, a publish repeats it and needs it to succeed. A failure that no write has
revealed yet is found by writing one byte to a temporary file. A disk that fails after that, or only in an fsync, still gives 507 with
`signed: true`, and the same bytes can be published at a standby.

A related lead: after the data directory was removed, a repeated call got 200 although no `state.redb` existed, because it had no new
record to write. Every confirmation now checks that the file is in place, and rewrites it and the chain's marker if not. Removed own
files no longer count toward `unfinalized_limit_mib`.

**Cost.** One temporary file per publish, without an fsync.

**Tests.** `crates/relay/tests/node/disk_faults.rs`: `signs_nothing_while_the_data_directory_rejects_writes` and
`restores_a_removed_data_directory_before_it_confirms_a_repeated_call`.
