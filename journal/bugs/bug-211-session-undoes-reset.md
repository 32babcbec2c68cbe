# Bug 211: A running `Session` undid `finality reset`

**Found by** a language model testing the clients.

**Symptom.** After a rollback, the session sent the abandoned failover again, so each read of the new branch got `header_mismatch`. It also
sent the abandoned headers, which activated a pending roster, and the abandoned finality to a relay with an emptied data directory.

**Cause.** The session could not tell a reset from a restored disk, which needs all of that state. The fix of bug 55 covered only a lower
stored finality.

**Fix.** The command writes `last-reset` in the data directory, and `status` reports it. If that reset is later than the start of the
previous instance, the session discards its finality above that height, keeps the delivered turns there with version 0, and sends a
delivered header there again only when its block is read. Bugs 234 to 236 are variants.

**Failed attempt.** The first version discarded those headers, also the ones of a validator that had been rolled back before its relay, whose
reads then hung. It also applied any reset that it had not seen, such as the old one of a restored directory. A language model testing the fix found both.

**Rejected.** Inferring a reset from turns of version 0: a validator may use that version, or send no schedule.

**Cost.** One `GET /v1/status` per restart, and two new fields in it. A reset after the relay's clock was set back before its last start may not be noticed. Headers and schedules that the validator supplied while the relay was
stopped follow the rule of [bug 235](bug-235-reset-of-a-standby.md).

**Tests.** `reads_a_block_of_the_new_branch_whose_header_preceded_the_reset`, `ignores_the_earlier_reset_of_a_data_directory_that_returns`,
`resends_no_failover_header_or_finality_above_a_reset` and `resends_reset_turns_with_version_0_and_later_updates_unchanged` in
`crates/relay/tests/node/session_faults.rs`. `a_reset_creates_a_removed_data_directory_for_the_user_of_the_relay` in
`crates/relay/tests/node/durability.rs` covers the marker of a reset that runs as root.

**Since replaced.** An [epoch](../client-session.md) took the place of this fix, and `session_rollbacks.rs` that of its tests.
