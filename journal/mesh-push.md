# Fixed meshes: requests ahead of the data

## Problem

The new core pulled on every hop after the first: offer, request and reply. The stripe trees of
[fixed-meshes.md](fixed-meshes.md) avoided that, but needed routes, seconds of lead time and many repair rules.

All figures are **simulated**, in ms until the last node has read the witness, one run each. "97" is three blocks of
`scenarios/hosts/97/mesh.toml`. A block varies by about ±30 without faults and ±150 with them.

## Options

| Option | Outcome |
|---|---|
| Pull alone | 97: 1495, 1582, 1677. Corpus seeds 0 to 7, up to 150 nodes: median 1619, worst 2783 |
| Subscriptions where a stripe was first offered | Not built. In the first block they spread at the speed of pull |
| Requests extrapolated from a peer's offers | Not built. The first chunk still pays three delays per hop, and idle uplink time is never made up |
| Routes per producer and stripe | Not built again, for its size. The release had 1093 and 2773 in the corpus |
| **Forecasts of requested chunks, and parked requests** | Built in ad1f132. 97 at 9bdf3ad: 1186, 1225, 1171, download 1.04, relay CPU 189 ms against 182 |

## What each rule gained

| Change | Case | Before | After |
|---|---|---|---|
| Feasibility condition and retraction, not split horizon | 97, worst | 1872 | 1335 |
| The origin allows an eighth of the deadline or more for chunks to return; a push to three peers, not five | 97, mean | 1304 | 1155; the push alone 1253 |
| Timers run only for held chunks or silent peers; corrections are bounded | seed 1, blocks after withholding starts | 15,700 | 1078 |
| The wait of a cancelled request is a sample | seed 116, trickling | 4055 | 2331 |
| 12 samples, not 48, and a margin of 5 queue times, not 8 | seed 116 | 2331 | 1862 |

A factorial experiment of 150 runs with 100 nodes gave each switch's own effect on the mean block. The standard error is 10.

| Without | Effect | Download | |
|---|---|---|---|
| Cancelling a replaced request | +48 | +0.07 | kept |
| The plan of the downlink | +20 | | kept |
| Booked requests in the backlog | +11 | +0.04 | kept |
| Ready requests in the backlog | +3; 97: +65 ± 39 | +0.01 | kept |
| Rarest first | +9 | | kept, though within noise |
| The service time as a rate limit | +9 | +0.01 | kept, though within noise |
| Lowest index first | +11 | | replaced by earliest ready first (−14) |
| A growing share per peer | −15 | −0.01 | removed |
| A penalty for bad standing | −1 | | removed |

Twice the padding, a longer horizon, shorter rounds and later repeats at the origin were each within ±7. The higher rate for
a peer with many exclusive chunks changed nothing in two cases; it stays for a node with one useful peer.

## Wrong guesses

- **Cycles would be rare in a random graph.** Three mutual peers in London finished 600 ms after the rest of their region.
- **A late forecast should count against its sender.** Withholders offer chunks that do not exist yet. Honest nodes forecast those, and then rated each other as slow.
- **100 nodes would do for tuning.** Seeds 100 to 129 at full size then gave median 1581 and worst 6192, with 65 of 113 blocks late. That led to the last two rows of the first table of gains.
- **The origin should prefer the peer with the fewest unreturned chunks.** 97: −20; trickling near the producer: 2217 to 2362. Removed.
- **Slow start as a part of a peer's queue** gave no clear gain. Removed.

## Result: the target is missed

At 9bdf3ad, seeds 100 to 119 with up to 200 nodes (116 was used for tuning): median 1453, and 34 of 75 blocks late. One took
6355 (seed 110), and one was not delivered before its run ended (seed 102). In both, three peers of the producer withhold, and pull
alone took only 2028 and 1906, so forecasts are a regression there. The cause is not traced. Full size was not run again.

The traces show that the origin keeps giving chunks and repeats to trickling peers, because its only evidence returns over
several hops. The release requested its first copies back as a probe; that was not tried here. With 0.1% loss, blocks take
1740 to 1833. Nothing here has run on real hosts.

## False offers, probes and padding

These rules were added together, so the figures do not separate them. Each is one simulated run.

- A peer that suddenly claims the whole witness gets four requests until it delivers, and they are not forecast.
- A forecast expires four queue times after it was due.
- An origin requests one chunk back from each peer and skips those that do not answer. It takes silence as a report.
- The margin for a second request grows with the queue in the node's own downlink.
- A peer's open requests for one witness are capped by its allowance, unless it must fill the whole downlink.
- Padding backs off after a late step.

| Case | Before | After |
|---|---|---|
| Seed 110, worst block | 6185 | 1859 |
| Ring with a withholder, seeds 9 and 11 | 1337, 2012 | 838, 1593 |
| Trickling near the producer | 2104 | 1970 |
| 0.1% loss, first block | 1894 | 1828 |

The probe excluded three of the six peers in the trickling case, but the other three connections then blocked.
A longer horizon for small witnesses and a stall timer that waits for forecasts did not change seed 11.

Three tests keep the limits that the stripe trees met, and still fail.

| Test | Limit | Now |
|---|---|---|
| First block with corrupting nodes | 1280 | 1331 |
| One long connection | 1250 | 1321 |
| Restarted nodes, fourth block | 1250 | 1254 |
