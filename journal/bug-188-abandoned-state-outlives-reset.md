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
| Schedule | Version 0, which any version replaces. A sentry repeats that when its trusted peer's finality falls |
| Signing records | Lowered, also without a store |
| Commitments, proofs, pins, tombstones, unscheduled and unrecovered heights | Kept: they exclude a second witness |
| `Expired` heights | Kept for the same reason. The command names the keys that need a replacement |
| Dropped tombstones | [Bug 190](bug-190-reset-below-oldest-tombstone.md) |
| Evidence | Kept |

**Rejected.** Displacing the stalled branch would delete confirmed publishes. Removing the turns would stop every relay that has no validator.

**Cost.** Each reset can add `unfinalized_limit_mib` to the disk usage until finality passes. If the disk itself is full, the operator must free space.
Two schedules of version 0 do not conflict at the reset heights. A sentry that was started before its trusted peer was reset, and does
not see that peer's finality fall, needs a second reset.

**Tests.** `crates/relay/tests/node/rollbacks.rs`.
