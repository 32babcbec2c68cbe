# Bug 11: catch-up dropped an oversize commitment and confirmed its height

**Found by** a language model testing commitments on real processes.

**Symptom.** A producer lost its disk, and with it the roster that had raised `max_witness_mib`. It signed a smaller witness for a block
whose first witness exceeded the old limit.

**Cause.** The height was marked for a time when the limit would rise, and meanwhile any other commitment was admissible.

**Fix.** Catch-up verifies and records such a commitment as a tentative choice. Its body is not fetched and it is not accepted, but other
bytes get 409, and a second signature is an equivocation. A higher limit turns it into an ordinary choice. The same review found that a
full store could sign between gaining room and asking again for what it had refused; it now waits.

**Rejected.** Keeping the height unconfirmed: a faulty producer could then block every block hash of that height at a starting node,
without leaving evidence.

**Cost.** None measured.

**Tests.** `choice_survives_each_limit_of_the_store` and `oversize_commitment_is_neither_fetched_nor_accepted_nor_pinned` in
`crates/commitment-store/tests/rules/lost_choices.rs`.
