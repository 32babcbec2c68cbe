# Bug 214: `/readyz` stayed 503 for a height of the abandoned branch

**Found by** a language model testing recorded histories on real processes. The fix of [bug 59](bug-059-ready-but-not-caught-up.md) had caused it.

**Symptom.** After a rollback from 100 to 10, a relay published and read every block from 11 to 20, but reported that it waited for peers.

**Cause.** Its schedule reached further than its peers', so height 61 was unconfirmed. Any commitment at height 60 counted as proof that the chain
had reached it, also one of the abandoned branch.

**Fix.** That commitment counts only if its signer is scheduled and, while headers are fresh, if it is within 16 heights of the latest one.

**Cost.** None.

**Test.** `commitment_of_an_abandoned_branch_does_not_end_readiness` in `crates/commitment-store/tests/rules/catch_up_delays.rs`.
