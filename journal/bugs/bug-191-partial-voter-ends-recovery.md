# Bug 191: a peer that was ready at low heights ended a recovery at all heights

**Found by** a language model testing the second fix of [bug 12](bug-012-private-peers-not-awaited.md) on real processes.

**Symptom.** Three wiped nodes had one ready peer, which a roster removed at height 10. The holder of block 11 was down, and the producer signed it again.

**Cause.** The recovery ended when the node was ready at its first open height. The wiped nodes then confirmed the higher heights to each other.
A ready peer with a short schedule had the same effect.

**Fix.** The recovery lasts until every scheduled height and every height of a removal is confirmed. The reported hop limit is the highest of those heights.

**Cost.** A restart within that time starts the recovery again.

**Tests.** The two tests `_does_not_end_the_recovery_` in `crates/commitment-store/tests/rules/recovery.rs`.
