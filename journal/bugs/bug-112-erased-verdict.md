# Bug 112: observers' offenses erase a verdict

**Found by** a language model testing the API.

**Symptom.** One malformed frame from each of 1,024 observer identities removed the evidence of a confirmed `invalid` verdict.

**Cause.** A full log removes the oldest item of the most frequent offender, and only proofs had a share of their own.

**Fix.** Verdicts have a quarter of the log.

**Cost.** None.

**Tests.** `offenses_of_many_identities_do_not_erase_a_proof_or_a_verdict` in `crates/commitment-store/tests/rules/choices.rs`.
