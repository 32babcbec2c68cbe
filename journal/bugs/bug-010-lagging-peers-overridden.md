# Bug 10: one uninformed peer overrode lagging peers

**Found by** a language model testing commitments. The second half was a known limit, which another showed on real processes.

**Symptom.** A producer that lost its disk signed the first block of a turn twice. Two peers lacked the turn and held the announcement,
and a third had the turn and had missed it. The same happened after the lagging peers had restarted.

**Cause.** A lagging peer only set a flag, and the flag did not count against a ready peer. It was also in memory only.

**Fix.** A lagging peer verifies and sends the announcements that match the requester's turns ([bug 9](bug-009-catch-up-after-failover.md)).
It stores their heights, and after a restart reports them as lost. It then does not count for them, and two or more such peers outvote
fewer ready ones when a node with an empty disk is to sign ([bug 127](bug-127-lagging-peers-block-restart.md)). The flag of an older release counts in the same way.

**Rejected.** Letting one flag block would let one hostile peer stop a node for good, since the flag has no proof. Storing the
announcements would let a forger write 4,096 unverified records to every neighbor's disk. The heights are 16 ranges, written at most once a second.

**Cost.** One new kind of record, in store format 2. One lagging peer of an older release can still be outvoted.

**Tests.** `choice_survives_a_lagging_schedule`, `lagging_peers_report_an_announcement_after_their_restart` and
`lagging_peers_without_a_report_outvote_an_uninformed_peer` in `crates/commitment-store/tests/rules/lost_choices.rs`.
