# Bug 121: Peers of an origin without pushes requested the same chunks

**Found by** a language model that ran the sweep after an unrelated change.

**How it showed.** Sweep seed 43 went from 1,475 to 1,525 ms. Its producer has no `push` extension and sends one copy in 360 ms, yet its last distinct
chunk left after 975 ms. All figures are simulated.

**Cause.** Each peer requested in index order from a random start. A peer that reached another's range skipped to that peer's position, and both requested the
same chunks from then on. The origin serves its clients in turn, so in the end it sent each remaining chunk about six times before the next.

**Fix.** Requests for a live witness at a complete peer without `push` go rarest first, and otherwise in random order (`crates/transfer/src/scheduler.rs`). Having the origin
prefer unsent chunks was rejected unbuilt: one withholding peer could then take the whole first copy.

| | Before | After |
|---|---|---|
| Seed 43's last block, with 16 slightly different values of `jitter_ms` | 1,416 to 1,506 ms | 967 to 1,102 ms |
| Scenarios with a late block among 600 seeds from 7100000 | 4 | the same 4, and seed 7100161 |
| That block of seed 7100161, with 6 values of `jitter_ms` | 1,424 to 1,798 ms | 1,571 to 1,630 ms |

So the change removes this cause, and shows no gain on the other seeds. Those runs also applied the order to an origin whose scatter had ended.
That part was dropped: nothing showed a need for it, and it changed networks in which all nodes have `push`.

**Cost.** Chunks from such an origin arrive in no particular order.

**Test.** `every_chunk_leaves_an_origin_without_pushes_within_its_first_two_copies` in `crates/protocol/tests/rules/pulled_origin.rs`.
