# Bug 279: A slow fetch for a peer evicted the unread witnesses of a validator

**Found by** a language model testing the fix of [bug 273](bug-273-live-blocks-evict-slow-fetch.md) on real processes.

**How it showed.** A relay had no disk cache, and its validator read three blocks behind, which nearly filled the memory cache. After one old read by a peer, 23 to 33 of that validator's reads took 0.8 to 4.9 s.

**Cause.** That fix evicted unread bodies before the download for the peer. Each repeated download of the validator then evicted its next witness.

**Fix.** The download keeps that rank only until the node's first read (`has_reader` in `crates/transfer/src/table.rs`). The finder's case then has no repeated download.

**Failed attempt.** `stores_unread_bodies` is set at every node without private peers, so that condition undid the fix of bug 273 for all relays but sentries.

**Cost.** Bug 273 remains at a relay that has had a read, while unread witnesses fill its memory.

**Test.** `slow_fetch_for_a_peer_evicts_no_unread_body_of_a_validator` in `crates/protocol/tests/rules/evicted_bodies.rs`.
