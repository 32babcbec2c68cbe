# Bug 159: a rollback below a large roster change stops the network

**Found by** a language model testing the fixes to rosters. No release had it.

**Symptom.** A roster had removed half of the nodes, or moved all addresses. After `finality reset` to a height before it, no node became
ready.

**Cause.** Since the fix of bug 68 the old roster is active again, so its stopped nodes count as voters and its addresses are dialed.

**Open.** No fix was built. Dropping the old roster at the reset would make the next pending one apply at once, which is bug 68. That fix
stays, because bug 68 silently applied the wrong roster after any such rollback, while this refuses retryably, and a new roster cures it.

**Tests.** The expected failure `network_starts_after_a_rollback_below_the_removal_of_half_of_its_nodes` in
`crates/protocol/tests/rules/restart.rs`.
