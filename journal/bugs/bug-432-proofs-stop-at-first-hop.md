# Bug 432: Proofs beyond a signer's burst were never forwarded

Found by a language model that wrote none of the code, testing the core on real processes.

**Symptom.** One key signed 150 blocks on both sides of a partition. After it healed, the two nodes at the healed link had all proofs, and the others stayed at 82.

**Cause.** `add_proof` forwarded a proof once, if the signer's budget of 64 allowed it. A peer that has a choice and stays connected never asks again.

**Fix.** A proof that exceeds a forward budget waits, and leaves when the budgets have refilled. Those near the latest header go first, and then the oldest, which finality prunes next.
The rates are unchanged, so the bounds on floods are too. The waiting keys are not stored: after a restart, each peer reconciles on its new connection.

**Cost.** A backlog drains at 2 proofs a second for each signer, four times the chain's rate. Meanwhile that signer's commitments from reconciliation are forwarded only near the latest header.

**Test.** `spreads_every_proof_of_a_burst_at_the_rate_of_the_quota` in `crates/commitment-store/tests/rules/choices.rs`.
