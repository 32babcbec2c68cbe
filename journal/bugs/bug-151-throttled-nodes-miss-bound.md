# Bug 151: nodes throttled to 100 Mbit/s miss the bound for slow links

**Found by** a language model that ran the scenarios of `d7c1c22` ([bug 78](bug-078-weakened-tests.md)).

**How it showed.** In the simulator, 300 of 1,000 nodes fall to 100 Mbit/s while 60 MiB come every 2 s. Two of them read the next block after 12,345 and 12,488 ms,
where the checker's bound is 11,469. The other 699 receivers take at most 1,068, and no other rule is broken.

**Causes and fix.** They were traced in copies with 100 and 333 nodes.

| Cause | Rule |
|---|---|
| A full buffer of 50 ms is below a distant peer's threshold, so those peers voted against a reduction. The estimate stayed at 1 Gbit/s for over a second, and a third of the chunks came twice | While the downlink delivers under 40% of its estimate, such a peer abstains |
| Meanwhile the request window grew fourfold | It shrinks while the link has a queue ([bug 77](bug-077-mixed-rates-and-adversaries.md)) |
| A full window raised the estimate to 700 Mbit/s while 100 arrived | It recovers to at most twice the throughput |
| After a reduction to 26 Mbit/s, one chunk at 100 restored 1 Gbit/s, and 377 requests followed at once | A chunk raises the estimate only to the rate of its own transit |
| The last chunk waited at a slow peer, so the download stalled and went behind the next witness | With a queue in the downlink, a download does not stall while a request for one of its last chunks is in time |

With 333 nodes, the last throttled node held that block after 8,636 ms before, and 7,147 with the first four rules. With 1,000 and all five it takes 9,485.

**Cost.** A link that recovers only in part may need a few more periods of 60 ms to reach its rate.

**Tests.** `load/throttled-third`, and one test for each of the first four rules in `crates/transfer/src/link/tests.rs`. The fifth has no test of its own.
