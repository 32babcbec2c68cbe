# Bug 155: a wiped node recalled the side of its first peer

**Found by** a language model reading the fix of bug 6. Reproduced in virtual time.

**Symptom.** A node without a tombstone for a final block accepted the side of the first peer that connected, although its other peer had
the other side.

**Cause.** A lookup asks the connected peers, and right after a start that can be a single one.

**Fix.** Without a tombstone, a recall needs a round of requests that began after the node was ready. Catch-up has then waited for every
reachable peer. The node that needs the witness repeats its request every second.

**Limit.** As in catch-up, a peer counts only if it is connected and supplies its side within 1 s.

**Cost.** Such a node relays no final witness until it is ready.

**Test.** `wiped_node_recalls_no_final_commitment_before_its_peers_have_connected` in `crates/commitment-store/tests/rules/restored_disks.rs`.
