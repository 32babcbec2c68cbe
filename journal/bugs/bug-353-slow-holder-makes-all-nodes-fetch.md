# Bug 353: one read from a slow holder makes all other nodes fetch the witness

**Found by** a language model that wrote none of the code, testing the fix of [bug 348](bug-348-trickle-prevents-search.md) on real processes. No release has it.

**Symptom.** The only holder of an old witness of 30 MiB had an uplink of 30 Mbit/s. After one read, all 18 other nodes of a roster downloaded it, and shared that uplink.

**Cause.** Every trickle asked all neighbors to fetch the witness. They had the same source, so they trickled too, and asked theirs.
Later downloads of a range no longer waited for the slow one, so they stalled.

**Fix.** An old witness that trickles is only queried for, which finds every holder among the neighbors and the dialed nodes. Both other effects need a *severe* trickle, below a quarter of both limits:
by default, the download takes over 24 s, and gets less than 16 Mbit/s. A spreading witness is treated as before, because every node downloads it anyway.

| One machine, eight relays, one run each | Before | After |
|---|--:|--:|
| The read | 25.2 s | 8.9 s |
| Sent by the holder | 84 MiB | 30 MiB |
| Received by six nodes without a read | 180 MiB | 0 |

**Options that were not built.** Asking one peer at a time still adds a download in each period, and reaches the one useful peer of 20 only after minutes.
If a fetch for a peer never asked further, a holder three hops away would stay hidden: the reader passes its trickle on, so that fetch never stalls.

**Cost.** If no queried node holds the witness, a faulty holder just above the lower limit makes a read take 24 s, or 64 times its link time. It was 6 s, or 16 times.

**Open in fixed meshes.** An honest holder below the lower limit looks like a faulty one, so other nodes still fetch its witness. [Roster members](../fetches-for-members.md) no longer do.

**Tests.** `read_from_a_slow_honest_holder_makes_no_other_node_fetch` in `crates/protocol/tests/rules/false_claims.rs`. The expected failure there is `read_from_an_honest_holder_with_2_mbit_makes_no_other_node_fetch`.
