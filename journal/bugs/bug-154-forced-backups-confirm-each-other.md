# Bug 154: forced nodes with backups confirmed each other

**Found by** a language model reading the fix of bug 17. Reproduced in virtual time.

**Symptom.** Two of five nodes were restored from backups and forced while the others were down. The producer signed a second witness.

**Cause.** A forced node reported itself as ready unless its disk was empty, and one ready peer is a quorum.

**Fix.** A reply lists forced heights apart from ready ones. A peer accepts commitments on that report, after the usual wait for its other
peers, and passes it on as forced. It signs only after a real quorum, and catch-up continues until then.

**Failed attempt.** Reporting nothing for forced heights broke `intact_stored_body_is_served_without_its_producer`: the nodes behind a forced
one delivered nothing.

**Second fix.** After its own `force-ready`, a producer still signed once every chosen peer had replied, even if all of them had lost the block too.
That exception is removed: the command never permits a signature. Keeping it for intact disks was rejected, because a snapshot looks like one.

**Cost.** One more list in the trailing field of `SyncReply`. A peer of an older release does not see the list, and needs its own `force-ready`.
A producer cannot sign while its only sentry has no schedule at all; such a witness reached nobody until the sentry got one.

**Tests.** `forced_nodes_with_backups_do_not_confirm_each_other`, `peers_of_a_forced_node_accept_blocks_and_permit_no_signature` and
`forced_node_does_not_sign_on_the_reply_of_its_only_peer_with_a_backup` in `crates/commitment-store/tests/rules/restored_disks.rs`.
