# Bug 454: `peers unban` with 40 digits left the ban

**Found by** a language model that wrote none of the code, testing the operator's tools on real processes.

**Symptom.** It exited with 0 and said "not banned". `peers ban` refused the same digits as a producer's key.

**Cause.** 40 digits parse as a secp256k1 address, and anything that parsed as a key counted as a whole identity.

**Fix.** Only a key that is no address counts as whole, in `is_selected` and in the ban routes. An unban that matches no peer is an error.

**Cost.** None.

**Test.** `selects_only_an_unambiguous_peer` in `crates/relay/src/peer_selector.rs`.
