# Late blocks of the swarm, and which rules stay

At `f976ee5` six scenario files with a roster were late. Each was traced at its last node or at the producer. Figures are simulated, in ms,
the worst block of the file's own seed. Any change moves such a figure by about 60, so only larger differences count.

## Causes

| Scenario | Before | Cause | General rule | After |
|---|---|---|---|---|
| `attacks/busiest-corrupt` | 3,523 | Each earlier send lowered a chunk's rank for good, so lost chunks fell behind 64 common ones. | Only sends that the offers cannot show yet count. | 1,520 |
| The same | 1,520 to 2,287 | Shunned peers were behind, so they got no optional repeats, kept the earliest turns, and took every lost chunk. | A peer that is behind gets its turn last. | 1,270 |
| `sentries/private-producer-and-pause` | 1,700 | A sentry's queue of unsent chunks is always short, so it took every chunk for the last one and scattered only to its own region. One node there pushed 900 chunks. | Chunks that a sentry has yet to receive count as remaining. | 1,425 |
| `sentries/busiest-faulty` | 5,919 | A constant delay of 25 ms in the only sentry's kernel queue was read as service time, which held the queue at five requests. Then an older witness's ordinary replies went first. | An only source gets a longer queue. Other peers get half the rate while a private peer's chunks queue. Pushes, scatters and private peers of all live witnesses precede ordinary replies. | 1,371 |
| `load/slow-links` | 3,633 | At 300 Mbit/s one unfinished witness already held the next back. | The end of one witness always overlaps the next. | 2,494, no longer growing |
| `sentries/distant-region-faulty` | 1,979 | Forty slow neighbors filled the window, while distant peers with the whole witness were not asked. | A peer takes at most twice the part of the window that it has filled; long paths get longer queues; queues shrink toward the end. | 1,355 |
| Sweep seed 74 | 2,246 | A sentry throttled to 10 Mbit/s repeated one chunk 17 times into its own queue. | Repeats are spaced by the lowest recent delay of an acknowledgement. | 1,419 |
| `load/uneven-links` | 1,654 | The downlink estimate grew by a quarter in every period with a full window. | Above the configured rate it follows measured throughput. | 1,530 to 1,600: **still late** |

In `uneven-links` a node in Tokyo with 400 Mbit/s gets the announcement at 148 and needs 1,334 for the bytes. That leaves 18 for everything else.
`d7c1c22` took 1,580 and its CI did not run the file. The checker is unchanged and reports the miss; CI bounds it at 1.15 times the floor.

The reference family had also become slower, at a median of 865 (8 cases, up to 120 nodes). A rule against withholders pushed on every repeated chunk that
under 55% of the peers offered, which in a healthy network is every chunk in flight. Counting only peers that do not claim the whole witness gave 800, and
the withholding scenarios stayed at 1,274 to 1,363.

Wrong guesses: a larger window or longer queues for `slow-links` (no change); fewer confirmations (no change); a limit on unacknowledged repeats for seed 74
(2,661, because it grew like slow start); weighting a request by its age for the distant region (1,693); longer turns (no gain); a sample of all nodes in
small networks (899 against 865); one push for each region (884 against 807).

## Each rule switched off alone

Corpus seeds 0 to 5, up to 150 nodes, at `fc6a204`. Each cell is the mean over the cases of the worst block.

| Without | Attacks | Failures | Sentries | Decision |
|---|---|---|---|---|
| (all rules) | 1,106 | 920 | 1,153 | |
| Optional repeats on an idle uplink | 2,042 | 1,357 | 1,154 | stays |
| Shorter timeouts for the last chunks | 1,314 | 1,110 | 1,368 | stays |
| Avoiding connections in slow start | 1,132 | 960 | 1,185 | stays |
| Later turns for recipients whose chunks spread slowly | 1,164 | 922 | 1,134 | stays |
| Replacing overdue neighbors | 1,145 | 925 | 1,139 | stays |
| Later turns for new connections | 1,108 | 944 | 1,159 | stays, for returning nodes |
| Passing over silent peers for pushes | 1,065 | 944 | 1,142 | stays; gains under failures what it loses under attacks |
| The wait before a distant peer's offer counts | 1,070 | 936 | 1,143 | stays; it saves 2% of the download |
| Near recipients for the last chunks | 1,100 | 922 | 1,131 | stays, without a gain here; a weight of 0.6 beat 1 and 0.4 on the reference family by 3 to 8 |
| Suspending recipients that do not acknowledge | 1,106 | 918 | 1,155 | stays: a producer with one throttled sentry takes 1,784 without it, and 859 with it |
| A longer queue at an only source; draining for private peers | 1,106 | 920 | 1,145; 1,133 | stay, for `busiest-faulty` only; the corpus has no such case |
| Asking only tested peers for the last chunks | 1,108 | 914 | 1,152 | **removed** |
| No hedging while most requests are unanswered | 1,098 | 912 | 1,127 | removed, then restored: see below |

Not switched off alone: the rules for slow links in `link/`, and those of fixed meshes.

Removing the rule on hedging was wrong, because the corpus has no throttled nodes. A node at 10 Mbit/s then missed its first block with 15 of 24 seeds, against 3 with the
rule. Restored whole, it made `lone-among-withholders` and `neighbors-trickle-late` late (1,578 and 1,566), so it now applies only to the first 14 replies.

Unseen sentry seeds (910000 to 910034) had 17 late blocks of 153. A producer that was also a sentry made no optional repeats while any private peer was incomplete, so chunks that
were falsely confirmed waited for a stall. Removing that rule (`10d0e84`) put 4 of 8 late cases on time. The others still take 1,543 to 2,623 and are not traced. Those seeds are no longer unseen.

A slow node in a mesh requested 81 chunks again while they queued in its own downlink. `2e9696c` prevents that, but over 60 seeds it gains nothing measurable (10 late blocks against 11),
so `hedging-on-a-full-downlink` passes at its seed partly by chance.

## False claims

A review found three ways in which a neighbor could delay a block by lying. No adversary of the simulator lies about time.

- A claimed round trip of 1.9 s reserved chunks for that long: 595 became 2,455. A request now reserves a chunk for a fifth of the deadline at most, beyond its timeout.
- Any connection voted on the node's own queue, and faulty nodes can be the majority of those who dial. Only peers that the node chose vote now.
- Any neighbor could use up the budget for pushes with `Scatter` frames. The first announcer now has a budget of its own, and duplicates are verified.
  A faulty node that announces first can still take that budget.
