# Bug 14: Recovery restored a refused publish as accepted

Found by a language model that checked a record of clients' requests against the promises.

**Symptom.** Two relays with one key published other bytes at once. One answered 409 and served the other's witness. After a restart
with a damaged `state.redb`, it served the bytes that it had refused.

**Cause.** The publish wrote its `.own` file before it looked for a conflict. Recovery takes such a file for an accepted commitment.

**Fix.** A publish stores its body only if the core, asked again after the signature, takes the commitment. This also corrects a publish that got 200
although a proof of equivocation had arrived during the signature. For files of earlier releases, a start removes an own file whose
block has another accepted commitment, and does not restore one whose block has a proof and no choice.

**Cost.** None. If `state.redb` is already damaged at the first start after the upgrade, nothing distinguishes such an old file.

**Tests.** `crates/relay/tests/node/own_bodies.rs`: `does_not_restore_a_publish_that_was_refused_after_its_signature` and
`removes_the_file_of_a_refused_publish_that_an_earlier_release_left`.
`ignores_an_old_file_of_a_refused_publish_without_a_commitment_store` is expected to fail, and shows the case that remains. Restoring
own commitments as tentative until catch-up might close it; that was not tried.
