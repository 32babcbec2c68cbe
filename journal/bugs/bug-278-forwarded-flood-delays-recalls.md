# Bug 278: a flood that the reader forwarded delayed its own old reads

**Found by** a language model testing the fix of bug 262 on real processes.

**Symptom.** A peer sent a reader 38 lookups a second for invented blocks. At the reader's neighbor it omitted the `lookup` extension, and replied after 0.9 s. Each old read took 36 s.

**Cause.** The neighbor's queue rotated by the last hop, which was the reader for the flood too.

**Fix.** A requester's lookups for which a peer has supplied a commitment form a group of their own in that rotation. Invented blocks have none.

**Rejected.** Always serving that group first: a flood of real blocks would then delay a block that only the peer without the extension has.

**Second fix.** A flood of real blocks shared the group of the read. A request with the full hop limit is its sender's own, because each node that forwards one lowers the limit. Those now form a group too.
A block that the flood has queued first joins that group as well.

**A wrong test.** `forwarded_flood_does_not_delay_a_block_that_only_the_slow_peer_has` was an expected failure, and failed without any flood: a peer without the extension can only dispute a commitment, never supply one. It is removed.

**Still open.** A flood of real blocks delays a reader behind the node that forwards it. A group for each hop limit would not help, because the flooder can send from the same distance, and claim any greater one.

**Tests.** In `crates/commitment-store/tests/rules/lookup_floods.rs`: `invented_blocks_that_a_requester_forwards_do_not_delay_its_own_lookup`, `forwarded_flood_of_real_blocks_does_not_delay_the_forwarder`, and the expected failure
`forwarded_flood_of_real_blocks_does_not_delay_a_reader_behind_the_forwarder`.

**The open part** ended with [bug 392](bug-392-earlier-release-weakens-catch-up.md), which deleted the lookups by `SyncRequest`.
