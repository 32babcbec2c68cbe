# Bug 179: neither a proof nor a pinned side passed a wiped sentry at a final height

**Found by** a language model testing recorded histories on real processes.

**Symptom.** A sentry lost its disk, and got finality before its catch-up. Its private node never received the proof of an equivocation. If it had
the proof and pinned a side, a sentry that did not trust it served nothing, and answered its own operator's pin with 409.

**Cause.** A node compared only the final heights at which it had entries, and admitted no proof for another. Every pin at a final height was refused.

**Fix.** A node that knows of its loss compares the retained final heights that it has skipped, and admits their proofs. A proof that arrived
after finality can be pinned. That choice serves only peers, so [bug 61](bug-061-pin-below-finality.md) does not return.

**Rejected.** Following the pin of an untrusted peer would let that peer replace the lost choice.

**Still open.** A new disk without the start marker skips no heights, and passes on no proof. No fix was built. The expected failure is
`proof_passes_a_node_with_a_new_disk_at_a_final_height`.

**Cost.** Up to 183 KB for each connection, until finality has advanced by 1,024 heights.

**Test.** `proof_passes_a_wiped_node_at_a_final_height_and_its_operator_can_pin_a_side_for_its_peers` in `crates/commitment-store/tests/rules/recovery.rs`.
