# Bug 278: a flood that the reader forwarded delayed its own old reads

**Found by** a language model testing the fix of bug 262 on real processes.

**Symptom.** A peer sent a reader 38 lookups a second for invented blocks. At the reader's neighbor it omitted the `lookup` extension, and replied after 0.9 s. Each old read took 36 s.

**Cause.** The neighbor's queue rotated by the last hop, which was the reader for the flood too.

**Fix.** A requester's lookups for which a peer has supplied a commitment form a group of their own in that rotation. Invented blocks have none.

**Rejected.** Always serving that group first: a flood of real blocks would then delay a block that only the peer without the extension has.

**Still open.** The flood still delays the read if only the peer without the extension has the commitment. A flood of real blocks shares the group of the read, and can delay it too.

**Tests.** In `crates/commitment-store/tests/rules/lookup_floods.rs`: `invented_blocks_that_a_requester_forwards_do_not_delay_its_own_lookup`, and the expected failure
`forwarded_flood_does_not_delay_a_block_that_only_the_slow_peer_has`.
