# Bug 136: An observer installed an expired roster at a node with an empty disk

**Found by** a language model testing the fix of bug 69 on real processes.

**How it showed.** A producer lost its disk and started with the current roster, while the other members were paused. A long removed node connected as an
observer and supplied version 1, which listed it. Its vote made the producer ready, which then signed a second witness.

**Cause.** Since bug 69 a node downloads rosters from observers. Without a header every roster with an `effective_height` is pending, so older ones counted as missing.

**Fix.** An observer supplies only a version above the node's latest, and only while a connected member has that latest version and no member offers a
higher one (`is_latest_roster_confirmed` in `crates/roster-exchange/src/exchange.rs`). The first condition alone would leave the same path open at
a node whose `roster_file` is old, or that has none.

**Cost.** A roster that was applied at an observer does not reach a node that is cut off from all members.

**Test.** `observer_installs_no_expired_roster` in `crates/roster-exchange/tests/exchange/signatures.rs`.
