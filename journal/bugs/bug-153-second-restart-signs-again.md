# Bug 153: a second restart let a wiped node sign again

**Found by** a language model reading the fix of [bug 127](bug-127-lagging-peers-block-restart.md). Reproduced in virtual time.

**Symptom.** A wiped producer refused to sign while two lagging peers reported an announcement that they could not supply. After one more
restart it signed a second witness.

**Cause.** The guard applied only to a process that had started with an empty store. The test asserted that a restart lifts it.

**Fix.** The store records the heights that it has yet to recover: all of them until the node is ready, and then those that are unconfirmed
or reported as lost. The guard applies to these after every start. An intact disk has no such heights, so bug 127 does not return.

**Rejected.** Requiring the record of a completed catch-up does not help: the first process had written it, and store format 1 has none.
Delaying that record would let a report about one far height keep the guard on all heights.

**Backups.** A producer whose store and signing record were both restored had no guard. A start now [recognizes a copy](bug-012-private-peers-not-awaited.md)
of the store, and treats it like an empty one.

**Still open.** A snapshot of the block device restores the inodes too. The producer's files and frames then equal those of a producer with an intact
disk whose two lagging peers have seen another announcement above their schedules: the previous release does not report its height, and any one hostile
node can cause such a report with a forged announcement. Guarding that disk would bring bug 127 back, in a network that has lost nothing.

Nothing else can reveal the snapshot. Peers could remember a counter of the producer's commits, but one that has missed the block has also missed the
counter's increase, and the previous release remembers none. A running peer of this release supplies the announcement, whatever its schedule. So the case
needs a restored signing record, which the manual forbids, and no reachable peer that can supply the block. If no peer had seen it at all, the producer
could not differ from one that never signed.

The kernel's boot ID does not help: a device can be restored without a reboot, and an ordinary reboot would count as a loss. Limiting the guard to the
chain's tip does not either, because that is the block that an intact producer must sign after a restart, and one forged announcement could stop it.

**Cost.** Two new kinds of record, in store format 2. Two of three nodes with restored copies do not start without the third.

**Tests.** `lagging_peers_without_a_report_outvote_an_uninformed_peer`, `lagging_peers_keep_a_node_with_a_backup_from_signing_again`,
`lagging_peers_do_not_keep_a_node_with_an_intact_disk_from_signing` and the expected failure
`lagging_peers_keep_a_node_with_a_snapshot_from_signing_again` in `crates/commitment-store/tests/rules/lost_choices.rs`.

**Closed in 0.5.0.** With [No record, no signature](../signing-record.md), the documented restore deletes the record, and the key then signs nothing until an import. A snapshot that is restored without that step, while no reachable peer holds the block, is part of the fault model.
