# One limit over all budgets

The first witness on a long path needs 12 MiB of padding and 8 MiB of credit before its sender has delivered a useful byte. The cap is 16 MiB ([bug 49](bugs/bug-049-traffic-beyond-the-cap.md#padding-open)).
So the grants cannot add up to the cap. The idea was to limit what a node reads instead, on the guess that an honest peer rarely wastes what it is granted. **That guess was wrong.** Times are simulated.

| Option | Result |
|---|---|
| Charge padding to the wasted budget | An earlier attempt: a mesh's first block took 1,876 ms |
| Believe round trips only up to 300 ms | Not built. It would leave about 3 MiB over the cap in a roster. With one or two peers, 300 ms still need all 12 MiB |
| A token bucket over everything | Not built. Its rate takes 3.75 MiB of the first minute, so the padding alone would fill it |
| A ledger whose bytes expire only after a minute, and a pause at 15.5 MiB | Built first. `only_source_is_used_again_after_its_late_chunks_exhaust_the_wasted_budget` failed: an honest peer's late chunks of three blocks paused it, and the next block never came |
| That ledger, and one close at 14.5 MiB | That test passed, but `only_long_path_has_its_window_after_every_outage` took 2,054 ms instead of 665 (simulated). The producer had 14 MiB of padding from a peer that never sends it anything useful, and a few pushed duplicates after each reconnect |
| The close at 15 MiB, and sent chunks refund 1/64 | Both tests passed. But random scenario 253, a ring with a path of 227 ms and witnesses of up to 4 MiB, took 1,961 ms instead of 454: an honest peer reached 15 MiB and lost its window |
| The same, with a padding grant of 12 MiB | Scenario 253 took 1,543 ms |
| **The same ledger without the padding** | Chosen. A late block between honest peers is worse than 14 MiB once an hour from a flooder. It still closes the gap of late chunks |

Honest peers reach the cap with padding. In the mesh of 1,000 nodes with faults, several pairs had 15.3 MiB or more. A reconnect on a long path uses up the grant of 14 MiB, and a few duplicates do the rest.
So the cap needs less padding, not other accounting. Next to try: request none from a peer that this node only serves, and size it by the recent witnesses.

Another wrong guess: that only padding could reach the cap. A peer with few competitors gets new credit for each witness, so its late chunks alone can.

Half of each useful chunk is refunded, without an upper bound, as the promise says. A bound of 8 MiB, like that of the earned bytes, would close the only source of a 60 MiB witness after one pause.

The checker's count is in `tools/simulator/src/host/flood_meter.rs`. It shares no code with the ledger, and judges chunks by their commitment. Real processes have no such count, because their frames are encrypted.

## Credit instead of a close

The close at 15 MiB broke the promise that honest servers are never disconnected ([bug 550](bugs/bug-550-flood-cap-closes-honest-peers.md)). A node can only read late chunks that it has asked for, so it now asks for no more than fits.

| Option | Result |
|---|---|
| No close, and only the pause | Rejected above: an honest peer is paused for a minute |
| Requests and push credit together fit into the ledger | `late_replies_that_overtake_others_leave_the_second_server_its_credit` failed. The 6 MiB of push credit were never used and never ended, so after 8.5 MiB of duplicates nothing was left for requests |
| **The same, and unused push credit is lowered** | Chosen. It counts as lower once a frame shows that the peer has had the report. A push within the former limit is still no offense |

The mean of the worst blocks went from 1,240 to 1,234 ms in `mesh/busiest-faulty` (8 paired seeds), and from 1,386 to 1,333 ms in `hosts/97/mesh-faults` (4). That is simulated, within the noise,
and includes one change of the memory limits.

The sum is not exact. The planner learns of the other requests with the peer's next frame, and the only source of a mesh node may use its earned credit before the lower push limit is confirmed.
The 1 MiB between the credit and the pause covers that in the tests. Beyond it, reads would pause. Limiting `open_count_max` in the planner by the link's count of all open requests would make it exact.

Sent chunks refunded 1/64 of their length to any kind of byte, and the ledger saved the rest. No refund at all is impossible: a reader of witnesses of one chunk at 1 Gbit/s sends about 200 KB/s of requests (computed), and the cap is 64 KiB/s.
0.5.0 permitted those too, by its provisional budget, although its promise did not say so. Now a sent chunk refunds only offers and requests that have already arrived, at most 384 bytes.

Padding could enter the ledger in the same way, without any close or pause. But 12 MiB of it would leave 2.5 MiB of credit for the first witness on a long path, which [was late](bugs/bug-049-traffic-beyond-the-cap.md#padding-open) with 5 MiB less. It was not built.

## Every kind of request and byte

Read in the code. [Handshakes and sessions](connection-binding.md) have their own table. All classes but useful also count in the ledger.

| Kind | What pays | Finding |
|---|---|---|
| Chunks | New ones are useful, late ones wasted, and those beyond credit an offense | Late ones could exceed the cap: [bug 456](bugs/bug-456-late-chunks-beyond-the-cap.md) |
| Padding | Its grant, or useless if unrequested | **Still outside the cap** |
| Offers, requests, rejects | The witness's grant, then provisional, then control | Bounded |
| Forecasts | Half of the useful chunks, then control, then wasted | Now in the ledger in full |
| Announcements, equivocation proofs | Useful if new, else a budget | Bounded by the store's quotas |
| Catch-up requests | Surplus or useless | Charged |
| Catch-up and lookup replies | Useful if new or awaited, else surplus | Awaited pages have a grant outside the ledger |
| Holdings requests and replies | Control, or useless beyond their rate or unrequested | Charged |
| Chain requests | Useful from a sentry, once for each update that this node sends; else useless | Bounded by the validator's calls |
| Chain updates | Useful from a followed peer, else useless | Not capped: that peer is trusted |
| Roster statuses, limits, addresses, page requests | Control; pages are served at 1 MiB/s in total | Charged |
| Roster pages | Useful, and wasted if they yield no roster | Free after a reconnect: [bug 453](bugs/bug-453-reconnects-repeat-roster-pages.md) |
| Hello, heartbeats, link use, standby, withdrawals | Control | Charged |
| Unknown and malformed frames, trailing bytes, TLS padding, an unfinished frame at a close | Useless, or an offense | Charged |
| Reads in flight at a close | Earned bytes, then useless | Free: [bug 455](bugs/bug-455-dropped-reads-were-free.md) |
| Read-only token: handlers, JSON, witnesses | A tenth of the API's thread, 32 MiB, 512 MiB/s | Charged |
| Read-only token: event streams | That tenth | Free: [bug 451](bugs/bug-451-event-replays-delay-validator.md) |
| API requests without a token, such as `/metrics` | A bounded pool of connections, with one request each | **Their time is not limited.** Sharing the readers' tenth would let a reader delay health checks |
