# Bug 214: `/readyz` stayed 503 for a height of the abandoned branch

**Found by** a language model testing recorded histories on real processes. The fix of [bug 59](bug-059-ready-but-not-caught-up.md) had caused it.

**Symptom.** After a rollback from 100 to 10, a relay published and read every block from 11 to 20, but reported that it waited for peers.

**Cause.** Its schedule reached further than its peers', so height 61 was unconfirmed. Any commitment at height 60 counted as proof that the chain
had reached it, also one of the abandoned branch.

**Fix.** That commitment counts only if its signer is scheduled and, while headers are fresh, if it is within 16 heights of the latest one. With a
finality, which a reset needs, the node must also have seen that height announced since its start. The first fix lacked this, and failed until the chain resumed.

**Cost.** A node that restarts just below an unconfirmed height reports that only at its next header or announcement.

**Tests.** `commitment_of_an_abandoned_branch_does_not_end_readiness` and `stored_commitment_does_not_end_readiness_after_a_reset` in
 `crates/commitment-store/tests/rules/catch_up_delays.rs`.

**An unconfirmed lead.** In one recorded rolling upgrade, an observer without finality that `9b6254a` had reset was unready for the last 12 s, while it delivered blocks.
It had kept an abandoned commitment within 16 heights of its header. Three reduced cases did not reproduce it.
