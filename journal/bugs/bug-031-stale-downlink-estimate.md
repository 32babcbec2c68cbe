# Bug 31: A stale downlink estimate throttled a producer's turn

**Found by** a language model testing delivery.

**How it showed.** A node's downlink was slow for one block, or was cut off for a second while a download had stalled. Five seconds later its turn began,
and its blocks took up to 12.6 s on idle links.

**Cause.** The uplink is limited to 1.25 times a slow downlink's estimate. Below 40% of the configured rate that estimate never expired. Only a download
raised it, and a producer downloads nothing.

**Fix.** A slow downlink estimate expires 2 s after the latest chunk, once most peers' frames arrive without a queue. A publish restores both estimates at once,
unless every peer reports a queue in the uplink. Bytes that the pacer has charged at a low rate are charged again when the rate rises.

The estimates, clocks and backoffs of `crates/transfer/src/link`, at the default deadline:

| Value | Bound | Recovery |
|---|---|---|
| Downlink rate | At least one chunk a second | A fast chunk, a publish, or 2 s without a chunk restores it. It grows by a quarter in each period in which it limits requests |
| Uplink rate | The same, and at most the configured rate | It is restored with the downlink. It grows by a quarter in each period in which it limits chunks, and by an eighth while idle |
| Base delay and round trip | A round trip of 2 s | They fall at once, and rise as [bug 32](bug-032-delay-step-lowers-rate.md) describes |
| Latest queueing delay and vote of a peer | The median counts up to 375 ms | Each report replaces them; heartbeats come every 750 ms |
| Pacer | The bytes sent | Charged again at a higher rate. So is the reply interval that a mesh peer sets |
| Timer lateness | 150 ms | It loses an eighth with each timely tick |
| Window factor | 1 to 4 | It loses a tenth in each period of a download that needs no larger window |
| Declined pushes, period length | A period of 560 ms | They follow the downlink rate |
| Padding backoff | 64 round trips | It expires. It delays only padding |
| Padding gaps | Two for each peer count | None within a connection. They only set the first delay estimate of a peer that has delivered nothing |
| Padding and keepalive budgets | Token buckets | They refill |

**Cost.** A node whose link really is slow measures it again after a gap of 2 s, and in its own turn.

**Tests.** `slow_downlink_before_a_turn_does_not_throttle_the_producer` in `crates/simulator/tests/estimates.rs`;
`slow_downlink_estimate_expires_although_a_download_has_stalled` and `restored_rate_applies_to_the_bytes_in_the_pacer` in `crates/transfer/src/link/tests.rs`.
