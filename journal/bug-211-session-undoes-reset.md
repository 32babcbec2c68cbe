# Bug 211: A running `Session` undid `finality reset`

**Found by** a language model testing the clients.

**Symptom.** After a rollback, the session sent the abandoned failover again, so each read of the new branch got `header_mismatch`. It also
sent the abandoned headers, which activated a pending roster, and the abandoned finality to a relay with an emptied data directory.

**Cause.** The session could not tell a reset from a restored disk, which needs all of that state. The fix of bug 55 covered only a lower
stored finality.

**Fix.** The command writes `last-reset` in the data directory, and `status` reports it. When a relay that the session has used reports a
new reset, the session discards its finality and the delivered headers above that height, and keeps the delivered turns there with version 0.

**Rejected.** Inferring a reset from turns of version 0: a validator may use that version, or send no schedule.

**Cost.** One `GET /v1/status` per restart, and a new field in it. Headers and schedules that the validator supplied while the relay was
stopped are still delivered, because they may belong to the new branch.

**Tests.** `resends_no_failover_header_or_finality_above_a_reset` and `resends_reset_turns_with_version_0_and_later_updates_unchanged` in
`crates/relay/tests/node/session_faults.rs`. `a_reset_creates_a_removed_data_directory_for_the_user_of_the_relay` in
`crates/relay/tests/node/durability.rs` covers the marker of a reset that runs as root.
