# Bug 127: two lagging peers kept a restarted node from becoming ready

**Found by** a language model testing the fix of bug 10, which caused it.

**Symptom.** A node with one ready peer and two whose schedules had ended never accepted a block after its restart.

**Cause.** Peers that had seen an announcement and could not supply it outvoted the ready peer, without a timeout. Peers of the previous
release make that report for every height above their schedule.

**Fix.** They now block only signing, only at a node that started with an empty disk, and only while they are connected.

**Cost.** Such peers no longer keep a restored node from accepting the other side of an equivocation.

**Test.** `lagging_peers_without_a_report_outvote_an_uninformed_peer` in `crates/commitment-store/tests/rules/lost_choices.rs`.
