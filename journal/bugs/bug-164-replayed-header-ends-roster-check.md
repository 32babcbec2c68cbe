# Bug 164: a replayed header ended the check for removed nodes

**Found by** a language model testing catch-up on real processes.

**Symptom.** A producer lost its disk and signing record, and a removed node confirmed its catch-up. Its validator sent the current roster, and then
its unfinalized headers in order. The producer signed a second witness.

**Cause.** The first fix of bug 160 took a header below the roster's `effective_height` for the chain's present height, and ended the check for good.

**Fix.** The rule of [bug 128](bug-128-catch-up-under-old-roster.md) replaces that check: a peer's vote ends at the height of its removal.

**Test.** `removed_node_permits_no_second_witness_after_any_calls_and_restarts` in `crates/protocol/tests/rules/restart.rs`.
