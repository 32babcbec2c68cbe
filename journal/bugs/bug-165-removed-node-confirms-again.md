# Bug 165: a removed node confirmed the repeated catch-up

**Found by** a language model testing catch-up on real processes.

**Symptom.** A restored producer repeated its catch-up when the current roster took effect. The members were down, and 1 s later it signed a second witness.

**Cause.** The removed node stayed connected under the previous roster, and any one ready peer was a quorum. Membership was checked only when the
rosters changed.

**Fix.** The rule of [bug 128](bug-128-catch-up-under-old-roster.md) replaces that check: a peer's vote ends at the height of its removal.

**Test.** `removed_node_permits_no_second_witness_after_any_calls_and_restarts` in `crates/protocol/tests/rules/restart.rs`.
