# Bug 48: Invalid forecasts exceeded the cap, and false ones made a mesh late

**Found by** a language model testing misbehaving peers.

**How it showed.** A mesh peer sent forecasts for an index that does not exist, and a relay read 201 KiB/s of them. Another peer forecast every chunk as due in 1 ms,
renewed that every 30 ms, and sent nothing. Up to 4 of 10 blocks then took up to 2.5 s in a mesh of eleven nodes.

**Cause.** The first 48 reports for each chunk counted as useful, whatever they contained, and each new connection had a new allowance.
Requests on a false forecast were always expected at once, so they filled the plan of the downlink. The node then sent no further request, not even to replace them.
It also passed the forecast on, after which no honest forecast for that chunk was feasible.

**Fix.**

- A forecast that names an index beyond the witness, or one index twice, is useless and is ignored. The allowance belongs to the identity. The relay now reads 34 KiB/s of that flood.
- A request reserves no part of the downlink once it has missed its forecast, unless its peer is delivering.
- Each miss counts against the peer, across witnesses, and each delivered chunk offsets two. Beyond 32 misses, the peer gets at most four requests ahead of the data,
  and the forecasts that rest on them are retracted. Its offers count as before, so an honest peer recovers with 16 chunks at most.

The same reading found that a cast of the daemon's clock saturated, so that all nodes ranked equal chunks in the same order. That is fixed too.

**Failed attempt.** Counting misses alone left the first block at 1,871 ms (simulated). Eighteen requests were enough to fill the plan. With the second rule it takes 805.

**Well-formed forecasts.** Within the allowance they counted as useful, true or not: a relay read 192 KiB/s of them. They are now charged when their
witness is complete (`crates/protocol/src/forecast_ledger.rs`). Chunks in either direction pay first, then a quarter of the control budget, then a part
of the wasted one. Beyond that, the node tells the peer by `LinkUse` that it accepts no forecasts for a while. An honest peer of either release
then stops, so it is never paused. A flooder's further forecasts are control frames, and the relay read 38 KiB/s.

Honest peers sent 22 KiB/s on the median link, and at most 23 KiB/s on one without useful chunks (200 nodes of degree 10, 60 MiB every 2 s, simulated).
A first attempt allowed 12 KiB/s. It suspended links 52 times in 28 blocks, and raised the worst block from 1,144 to 1,234 ms. The 36 KiB/s now allowed suspended none there.

**Withheld witnesses.** Their forecasts were not charged. Honest peers send them too and can supply no chunk, so a faulty producer could otherwise suspend every link before
the next turn. They are now charged 10 s after the last one, or at once while 1 MiB of a sender's is pending. The wasted budget pays alone until 40% of it is used, and only then does the
forecast budget count. Honest peers sent at most 42 KB for each withheld block of 60 MiB, and 111 KB if 95% of it was served (200 nodes of degree 6, simulated). A minute at 94 KB/s suspends no link.
With four real processes and 30 withheld blocks, a peer sent 11.5 MB of forecasts to a relay, which charged nothing. With the fix it counted 1.6 MB as useless.

Rejected: lifting a suspension at the next complete witness. A producer that alternates complete and withheld witnesses would keep half of the leak.

**Cost.** When a node upstream fails, an honest peer's forecasts can be passed over until it has delivered a few chunks.
With 20 MiB every 0.3 s, 8 suspensions occurred on 300 link directions in 60 blocks. A suspended link takes a round trip more for each chunk.

**Tests.** `crates/protocol/tests/rules/forecast_floods.rs`; `false_forecasts_do_not_delay_a_mesh` in `crates/simulator/tests/estimates.rs`, with the new adversary
`falsify_forecasts`; `nodes_with_unix_clocks_begin_with_different_chunks` in `crates/transfer/src/forecast/tests.rs`.
