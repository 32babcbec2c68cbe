# Bug 133: an upgraded node recalls the other side of a pruned block

**Found by** a language model testing the fixes to the commitment store. No release had it.

**Symptom.** A node had delivered one side of an equivocation under `9b6254a`, and removed the commitment. After the upgrade it passed the
other side to a lagging peer.

**Cause.** That release kept no digest of a removed choice, and the fix of bug 6 took a missing digest for a block that the node had never
seen.

**Fix.** A store with finality and no batch of digests closes the heights that it may have pruned. A new store writes a batch before its
first finality.

**Cost.** A node passes on no witness that it had pruned before its upgrade, as before.

**Tests.** `node_recalls_no_other_commitment_than_it_had_accepted` in `crates/protocol/tests/rules/old_blocks.rs`.
