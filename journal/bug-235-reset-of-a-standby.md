# Bug 235: A `Session` ignored the reset of a standby

**Found by** a language model reviewing the fix of bug 211.

**Symptom.** When a reset standby took over the API address, the session sent it the abandoned failover and headers.

**Cause.** The session applied a reset only if the relay had the identity of the previous instance.

**Fix.** It also applies another relay's reset that is later than the start of the previous instance. The exception is a height that an
earlier instance has reported: relays are reset one by one, so that is taken for the same rollback.

**Cost.** The comparison uses the clocks of two hosts.

**Open.** A standby's reset is not applied if it is a second rollback to the same height, if the primary has restarted without a reset
or confirmed new state since ([bug 245](bug-245-late-standby-reset.md)), or if the primary is of an earlier release, which reports no start time. A rollback has no ID that relays share.
`applies_a_second_rollback_to_the_same_height_at_a_standby` is the expected failure.

**Tests.** `applies_the_reset_of_a_standby_that_takes_over_the_address` and `ignores_the_later_reset_of_a_standby_for_the_same_rollback`
in `crates/relay/tests/node/session_faults.rs`.
