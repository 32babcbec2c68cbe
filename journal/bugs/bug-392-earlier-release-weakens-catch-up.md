# Bug 392: a holder of an earlier release did not prevent a second witness

**Found by** a language model reviewing [bug 237](bug-237-hostile-pages-prolong-catch-up.md), in virtual time.

**Symptom.** A wiped node signed or accepted a second witness, although a holder without the extension `segment` answered. Any peer could also claim that release, and delay
20 missed blocks by 27.6 s, some turns by 46 s (bug 277), or a lookup by 36 s (bug 278).

**Cause.** The short pages of that release prove nothing, so catch-up gave up on them after 10 s. A check of single blocks made up for that only below the chain's height, and not for signing.

**Fix.** A node closes a connection whose `Hello` lacks `segment`, and logs that the peer needs an upgrade. The paging timeout, the checks of single blocks, the listing of unnamed turns and
the lookups by `SyncRequest` are deleted. A first signature and an acceptance now wait for the same thing, a confirmed height.

**Rejected.** Extending the check to signatures would have left the acceptance of live blocks, and each of the delays.

**Cost.** Every relay must run 0.5.0 before the first one is upgraded further. Stored data is not affected.

**Test.** `peer_without_segments_is_refused_without_a_penalty_until_it_is_upgraded` in `crates/protocol/tests/rules/connections.rs`, and `crates/commitment-store/tests/rules/excluded_history.rs`.
