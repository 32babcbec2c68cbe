# Bug 263: a whole network that starts waits 3 s for a private peer that is down

**Open.**

**Found by** a language model comparing simulated starts with `9b6254a`.

**How it shows.** The 1,000 nodes of the reference scenario are ready after 3.3 to 3.8 s. A block in that time misses the deadline.

**Cause.** A trace showed that every node had its quorum after 1 s, and then waited for a private peer. `witness-testnet` lists its probe in each node's `private_peers`,
and the probe is not connected at the start. That is the wait of [bug 12](bug-012-private-peers-not-awaited.md). With all peers present, 12 to 60 real relays in a roster,
a ring or behind sentries were ready 0.15 to 0.4 s after the last one's API, against 0.1 to 0.2 s with `9b6254a` (two starts each, on loopback).

**Why it is not fixed.** A private peer that is down looks like one that is about to dial, and that alone knows a block which all public nodes have lost. Any shorter
wait brings bug 12 back for a peer that dials within 3 s. One ready public node ends the wait, so a rolling restart does not have it.

**Tests.** In `crates/commitment-store/tests/rules/restored_disks.rs`: `network_starts_at_once_with_all_private_nodes`, and the expected failure
`network_starts_at_once_without_a_private_node`.
