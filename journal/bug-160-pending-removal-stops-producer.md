# Bug 160: a pending removal stops a running producer

**Found by** a language model testing the fixes to rosters. No release had it.

**Symptom.** A roster removed the only peer from which a running producer had once caught up. Its publishes got `not_ready` from that
height, or with headers, one read stalled for 1 s.

**Cause.** The fix of bug 128 took every such roster for a sign that the node had caught up under an expired one.

**Fix.** That check ends once the validator has reported a height at which the confirming peers are members and a newer roster is still
pending.

**Cost.** A restored node that is given an expired roster and a future one, but not the current one, keeps trusting the expired one's nodes.

**Tests.** `planned_removal_of_its_first_peer_does_not_stop_a_running_producer` in `crates/protocol/tests/rules/restart.rs`.
