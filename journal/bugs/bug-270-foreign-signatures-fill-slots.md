# Bug 270: foreign signatures fill the signature slots of a roster (open)

**Found by** a language model reading the code. It was reproduced in virtual time. The entry of bug 69 mentions it.

**Symptom.** A faulty member adds signatures of keys that it has generated, until a roster has 32. A new authority's signature then does not pass a node that
does not list that authority yet. A node that lists only the new authorities stays on its old roster, and reports that its peers have a newer one,
until the operator gives it the roster or one of its peers gets that signature.

**Cause.** A node keeps the signatures of its own authorities, and fills the other slots in order of arrival. It cannot tell a future authority from a generated key.

**No fix was built.** More slots only need more keys. A quota for each peer fails, because honest peers pass the signatures on. Replacing old ones lets the faulty
member evict the right one at any time. A fix needs a list of signers in the signed content, which changes the roster's format.

**Tests.** The expected failure `signature_of_a_new_authority_spreads_although_foreign_ones_fill_all_slots`, and its control
`signature_of_a_new_authority_takes_the_last_slot`, in `crates/roster-exchange/tests/exchange/signatures.rs`.
