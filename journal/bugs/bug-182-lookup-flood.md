# Bug 182: one mesh peer's lookups displaced those of a private validator

**Found by** a language model testing hostile peers on real processes.

**Symptom.** A configured peer of a sentry sent 50 lookups a second for invented blocks. Reads of old witnesses took about 4.5 s instead of 1.5 s,
and some exceeded 8 s.

**Cause.** The sentry forwarded 16 a second for that peer, which is the sentry's whole budget at the next hop.

**Fix.** No limit for each peer can work, because the next hop applies the same limit to the sum. So a node has one rate of 40 rounds a second,
which a lone peer may use up, and which the next hop therefore forwards. When it is exhausted, the peer with the lowest recent share goes first
(`crates/commitment-store/src/lookups/queue.rs`). A request waits for at most 250 ms, so its echo arrives within the 0.5 s in which it is ignored.

**First fix.** Blocks of which a node had no trace got half of a peer's budget. A flood of real old blocks had the same effect as before.

**Cost.** One configured or private peer can cause 40 lookups a second throughout a mesh, instead of 16. Those of real blocks took 22 KB/s on each
link (five nodes, virtual time). Beyond the first hop, lookups share the rate by neighbor: where a flood and a read arrive together and a third
neighbor competes, both lose the same part, and the read repeats its lookup after 1 s.

**Tests.** `lookups_of_invented_blocks_do_not_displace_others` and `lookups_of_real_blocks_do_not_displace_others` in
`crates/commitment-store/tests/rules/lookup_floods.rs`.
