# Bug 14: Recovery restored a refused publish as accepted

Found by a language model that checked a record of clients' requests against the promises.

**Symptom.** Two relays with one key published other bytes at once. One answered 409 and served the other's witness. After a restart
with a damaged `state.redb`, it served the bytes that it had refused.

**Cause.** The publish wrote its `.own` file before it looked for a conflict. Recovery takes such a file for an accepted commitment.

**Fix.** A publish stores its body only if the core, asked again after the signature, takes the commitment. This also corrects a publish that got 200
although a proof of equivocation had arrived during the signature. For files of earlier releases, a start removes an own file whose
block has another accepted commitment, and does not restore one whose block has a proof and no choice.

That left an old file beside a store that is already damaged, where nothing tells a refused publish from an accepted one. So an accepted
publish is now stored as `.published.own`, and only that name restores a choice. Any other own file yields a candidate. When catch-up has
confirmed its height, it is accepted if no peer had another commitment. Otherwise the block is `equivocated`, and the validator pins a side.

Two simpler designs were rejected on reading. A tentative choice is discarded when the lost schedule arrives again, and the only copy
with it. Preferring the peers' commitment would deliver other bytes if the old file was the accepted one.

**Cost.** After the loss of `state.redb`, old files and replicas are served only after catch-up, and not if their height is final by then.

**Tests.** `crates/relay/tests/node/own_bodies.rs`: `does_not_restore_a_publish_that_was_refused_after_its_signature`,
`removes_the_file_of_a_refused_publish_that_an_earlier_release_left`,
`ignores_an_old_file_of_a_refused_publish_without_a_commitment_store` and
`the_file_of_an_accepted_publish_overrides_an_old_file_without_a_commitment_store`.
