# Bug 60: an equivocation leaves no proof at some nodes

**Found by** four language models, testing commitments, operators' procedures, suspected faults and recorded histories.

**Symptom.** Observers got no proof. Neither did two sides that met after finality, nor anyone for a second equivocated block at one height.

**Cause.** Proofs went only to peers with a vote, reconciliation ended at finality, and only the first proof of a signer and height was
recorded.

**Fix.** Observers are sent proofs. A new connection also compares the 1,024 final heights that both ends retain, after all other passes.
Every proof becomes evidence, and further ones at a height are forwarded within the signer's quota.

**Cost.** One more request per connection, and up to 183 KB if every bucket differs. Sides that meet later than that are not compared.

**Tests.** `observer_is_sent_the_proof`, `sides_that_meet_after_finality_get_the_proof` and
`each_equivocated_block_of_a_height_gets_its_proof` in `crates/commitment-store/tests/rules/choices.rs`.
