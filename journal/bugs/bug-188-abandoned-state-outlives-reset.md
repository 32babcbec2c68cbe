# Bug 188: state of the abandoned branch outlived `finality reset`

**Found by** a language model testing the operator's procedures.

**Symptom.** The new branch could not be published in three cases. Witnesses of a stalled branch filled `unfinalized_limit_mib` (507).
A failover of the abandoned branch prevailed over the new schedule. With an emptied `data_directory`, the reset failed before it had
lowered the signing record (409).

**Cause.** The reset changed only finality, rosters and formerly final witnesses, and needed a store.

**Fix.** Each item that depends on the heights above the reset was examined:

| Item | Effect of a reset |
|---|---|
| Finality, trusted peers' finality, rosters, formerly final witnesses | As before |
| Own witnesses that were not final | Listed in `exempt`. They stay, and do not count toward the limit |
| Schedule | Version 0, which any version replaces. A sentry repeats that when its trusted peer [is reset](bug-202-reset-undoes-failover.md) |
| Signing records | Lowered, also without a store |
| Commitments, proofs, pins, tombstones, unscheduled and unrecovered heights | Kept: they exclude a second witness |
| `Expired` heights | Kept for the same reason. The command names the keys that need a replacement |
| Dropped tombstones | [Bug 190](bug-190-reset-below-oldest-tombstone.md) |
| Evidence | Kept |

**Rejected.** Displacing the stalled branch would delete confirmed publishes. Removing the turns would stop every relay that has no validator.

**Cost.** Each reset can add `unfinalized_limit_mib` to the disk usage until finality passes. If the disk itself is full, the operator must free space.

**Open in 0.4.0.** A sentry that is reset first takes the abandoned schedule from a trusted peer that still runs. If that peer is then retired,
or is wiped and the sentry sees no fall of its finality, nothing revokes those turns. The sentry got the same frames as from a peer with a failover
of the new branch, which must prevail over an older schedule ([bug 110](bug-110-overridden-trusted-schedule.md)). It warns, and a higher version or another reset ends it.

**Failed attempt.** The sentry ignored a turn that its own reset had revoked, from a peer without reset turns whose finality it did not yet follow. Both
expected failures passed. But a sentry that is reset last gets the same frames from a wiped peer on the new branch, and it then lost that branch's failover to a
peer that had missed it. `sentry_that_is_reset_last_keeps_the_new_failover_of_a_wiped_peer` shows that. The attempt was undone: it harmed an operator who had followed the manual.

**Final fix.** An [epoch](../chain-view.md) replaces the reset. The sentry ignores a peer with a lower one, so it no longer has to tell the two failovers apart.

**Tests.** `crates/relay/tests/node/rollbacks.rs`, and the two former expected failures `sentry_drops_the_abandoned_failover_of_a_peer_` in
`crates/protocol/tests/rules/rollbacks.rs`.
