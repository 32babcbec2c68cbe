# Bug 444: Finality changed a block's state without an event

Found by a language model that wrote none of the code, testing the HTTP API and embedding.

**Symptom.** A block's last `state` event was `awaiting_commitment` while its state was `pruned`, 12 times in 1,840 random steps.

**Cause.** The store reports only the blocks of which it has a header or a commitment, and a rollback removes headers. A rollback also made the node forget which states it had reported.

**Fix.** The node reports each block with an earlier event again when finality passes it, in either direction. A rollback forgets such blocks only beyond half of the 4,096 that are kept.

**Cost.** One range query for each change of the view.

**Test.** `last_event_of_a_block_without_a_commitment_follows_finality` in `crates/relay/tests/node/headers.rs`.
