# Bug 248: one false finality kept a new network from signing after a restart

**Found by** a language model testing faulty peers on real processes.

**Symptom.** One peer reported all heights as ready and final, at the first start of a network and after a restart. No producer could sign in any turn that was
scheduled later, and `/readyz` was 200.

**Cause.** An honest peer cancels such a mark only within its schedule, so the higher heights were stored as unrecovered. The exemption of a first start from
[bug 225](bug-225-second-wiped-node-reopens-final-height.md) ended with the restart. Each node then withheld its readiness there until another one gave it.
`/readyz` took the end of the false finality for the chain's tip.

**Fix.** The record `CaughtUpFromEmpty` keeps the exemption until the store is lost or restored. Only scheduled heights count for the tip.

**Cost.** One more kind of record in store format 2. The limit of bug 225 for new disks also applies after their restart.

**Still open.** If every honest peer of a producer has lost or restored its store while the false finality was reported, none of them signs at those heights.
They see what the nodes of bug 225 see beside an honest gateway, so any rule that signs here signs a second witness there. A restart without that peer ends it.

**Tests.** In `crates/commitment-store/tests/rules/recovery.rs`: `false_finality_of_one_peer_does_not_keep_a_new_network_from_signing_after_a_restart`, and the
expected failure `false_finality_of_one_peer_does_not_keep_a_restored_network_from_signing`.

**Since 0.5.0** the exemption of a first start needs more voters with the height open than with it final. That fixes bug 225's rule test, and lets one liar stop a new network of three.

**The open part** is [bug 393](bug-393-wrong-finality-stops-signing.md), which is fixed.
