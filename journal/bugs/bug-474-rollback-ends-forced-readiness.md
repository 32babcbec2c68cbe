# Bug 474: a rollback ended `force-ready`

**Found by** a language model that wrote none of the code, testing rollbacks on real processes.

**Symptom.** A relay whose peers were down was forced ready. After a higher epoch, `/readyz` returned 503 without a restart.

**Cause.** The command marked only the heights that were unconfirmed at that time. Each new round of catch-up removed its heights from that set.

**Fix.** The command lasts until the next start. A reopened height is forced again, after the peers' timeouts if the node has had a quorum. Signing still needs one.

**Cost.** Until its next start, a forced relay accepts at reopened heights without a quorum.

**Test.** `forced_readiness_outlasts_a_rollback_and_permits_no_signature` in `crates/commitment-store/tests/rules/catch_up.rs`.
