# Bug 231: a catch-up that filled the store refused live blocks

**Found by** a language model testing the fix of [bug 180](bug-180-wiped-node-far-behind.md) on real processes.

**Symptom.** A new node without finality joined a network of over 131,072 blocks. After a minute, one or two live blocks missed their deadline there.

**Cause.** Its peers' tombstones filled its store, and a node expires nothing before it is ready. Peers without finality could do the same.

**Fix.** Until readiness, announcements and blocks near the latest header may exceed the limit by a 64th. That excludes every height at which catch-up has
dropped a commitment, which may be the node's lost choice.

**Cost.** Up to 2,048 more commitments in memory until the node is ready.

**Test.** `catch_up_that_fills_the_store_leaves_room_for_live_blocks` in `crates/commitment-store/tests/rules/removed_choices.rs`.
