# Bug 160: a pending removal stops a running producer

**Found by** a language model testing the fixes to rosters. No release had it.

**Symptom.** A roster removed the only peer from which a running producer had once caught up. Its publishes got `not_ready` from that
height, or with headers, one read stalled for 1 s.

**Cause.** The fix of bug 128 took every such roster for a sign that the node had caught up under an expired one.

**Fix.** When the roster arrives, the node asks its present peers for that roster's heights, and keeps the lower ones
([bug 128](bug-128-catch-up-under-old-roster.md)).

**Failed attempt.** Ending the check at the first header below the pending roster caused bug 164.

**Tests.** `planned_removal_of_its_first_peer_does_not_stop_a_running_producer` in `crates/protocol/tests/rules/restart.rs`.
