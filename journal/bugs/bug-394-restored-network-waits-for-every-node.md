# Bug 394: a restored network waited for its last node

**Found by** a language model that wrote none of the code, testing the core on real processes. It was the stated cost of [bug 12](bug-012-private-peers-not-awaited.md).

**Symptom.** Six relays were restored from backups, and one stayed down. Nothing was signed or accepted until it started.

**Cause.** Without a ready peer, a node that knows of a loss waited for every node, at every height and without a timeout.

**Fix.** 13 s after a majority has replied, it accepts above the highest header of its start, and signs if its records are [credible](../silent-holders.md#waits-without-end).
The heights stay unconfirmed, so it is no ready peer for others, and still hears the missing node.

**Cost.** From then on, only the signing record prevents a second signature.

**Still open.** A block up to that header needs its root, `force-ready` or the missing node, because the validator may have read another witness.

**Test.** The two tests `restored_network_` in `crates/commitment-store/tests/rules/recovery_timeouts.rs`, and `restored_network_continues_while_one_node_is_down` in `crates/relay/tests/node/silent_holders.rs`.
