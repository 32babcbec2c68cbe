# Bug 149: A start with a full commitment store takes 12 s

Found by a language model testing the operator's procedures. **This bug is open.**

**Symptom.** With about 131,072 stored commitments, three days without finality, a relay needs 12 s to start. Its validator gets no
witness in that time.

**Cause.** `CommitmentStore::new` verifies every stored signature on one thread, before the relay opens its ports.

**Fix.** None was attempted. Skipping the verification would break the promise that a restarted node verifies what it serves. Parallel
verification would leave 6 s on the two cores that the manual requires. Verification at the first use would fix it, but the table holds
only verified announcements, and its digests for catch-up cover all of them. A node that gets finality keeps about 1,024 commitments,
and starts quickly.

**Test.** `a_start_takes_a_fraction_of_the_time_to_verify_all_commitments` in `crates/commitment-store/tests/rules/start_duration.rs`
is expected to fail. It compares the start with one verification on the same machine.
