# Bug 249: a reply vouched for a height whose stored commitment was invalid

**Found by** a language model reading the fix of [bug 149](bug-149-slow-start-with-full-store.md). Reproduced in virtual time.

**Symptom.** A stored commitment had a damaged signature, and was not verified yet. Its node omitted it from a reply, and reported the height as ready. The
requester had lost that block, and could sign it again.

**Cause.** Digests do not cover signatures, so the node's own catch-up had not replaced the commitment. Only other uses removed an invalid one and repeated catch-up.

**Fix.** The reply reports no stage at that height. The node removes the commitment, and catches up there again.

**Test.** `node_with_a_damaged_signature_permits_no_second_signature_by_a_wiped_peer` in `crates/commitment-store/tests/rules/start_duration.rs`.
