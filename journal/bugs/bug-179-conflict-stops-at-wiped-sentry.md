# Bug 179: neither a proof nor a pinned side passed a wiped sentry at a final height

**Found by** a language model testing recorded histories on real processes.

**Symptom.** A sentry lost its disk, and got finality before its catch-up. Its private node never received the proof of an equivocation. If it had
the proof and pinned a side, a sentry that did not trust it served nothing, and answered its own operator's pin with 409.

**Cause.** A node compared only the final heights at which it had entries, and admitted no proof for another. Every pin at a final height was refused.

**Fix.** Every node compares all retained final heights with a new peer, and admits their proofs. It compares again if finality has risen during its
catch-up. A proof that arrived after finality is stored as such, and can be pinned. That choice serves only peers, so
[bug 61](bug-061-pin-below-finality.md) does not return.

**Failed attempt.** The first fix applied only to a node that knew of its loss, and so not to a new disk.

**Rejected.** Following the pin of an untrusted peer would let that peer replace the lost choice. Treating every empty store as a known loss would
keep a new network from starting while one private node is down ([bug 12](bug-012-private-peers-not-awaited.md)).

**Cost.** Up to 183 KB for each connection of a new node, until finality has advanced by 1,024 heights. One more kind of record.

**Tests.** The three tests `proof_passes_` in `crates/commitment-store/tests/rules/recovery.rs`.
