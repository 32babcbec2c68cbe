# Bug 184: live witnesses of future producers made honest relays pause each other

**Found by** a language model testing the fix of bug 47 on real processes.

**How it showed.** 160 producers each announced 2.6 withheld witnesses a second for their future heights, as just published. Honest relays charged each
other 2.4 MiB of useless bytes, and after 26 s the present producer's blocks reached nobody within 5 s.

**Cause.** Live witnesses far from the latest header were limited for each signer, with no total. Each costs announcements, queries and a withdrawal on every link.

**Fix.** All signers share a rate of four such witnesses a second, after a burst of 64 (`admit_speculative` in `crates/transfer/src/admission.rs`).

**Cost.** During such a flood, a node whose headers lag by over 16 heights may fetch the present witness only when a neighbor offers it.

**Test.** `live_witnesses_of_many_future_signers_exhaust_no_budget_between_honest_nodes` in `crates/protocol/tests/rules/excess_commitments.rs`.
