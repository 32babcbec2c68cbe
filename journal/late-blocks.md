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
rule. After it was restored, `lone-among-withholders` and `neighbors-trickle-late` were late (1,578 and 1,566), so it was limited to the first 14 replies. **That did not cure them.**
Their cause is in [the second series](#the-second-series).

Unseen sentry seeds (910000 to 910034) had 17 late blocks of 153. A producer that was also a sentry made no optional repeats while any private peer was incomplete, so chunks that
were falsely confirmed waited for a stall. Removing that rule (`10d0e84`) put 4 of 8 late cases on time. The others took 1,543 to 2,623 until the second series. Those seeds are no longer unseen.

A slow node in a mesh requested 81 chunks again while they queued in its own downlink. `2e9696c` prevents that, but over 60 seeds it gains nothing measurable (10 late blocks against 11),
so `hedging-on-a-full-downlink` passes at its seed partly by chance.

## The second series

Before is `c761e7c`, and after is `006303c`. Numbers from 910000 are seeds of the corpus family `sentries`; "at 160" means `--max-nodes 160`.
The rules were added one after another, and none was switched off alone afterwards.

| Case | Before | Cause | General rule | After |
|---|---|---|---|---|
| `lone-among-withholders` | 3,256 | Each replaced neighbor was a new, near withholder, and looked better than a distant peer that had served. One chunk went to 30 of them in turn. | A repeated request at a peer that has not served does not keep a proven peer from being asked (`9ba3f21`). | 1,286 |
| `withhold-small-regions` | 1,560 | The same. | The same. | 1,318 |
| `neighbors-trickle-late` | 1,537 | The same, and the first request at a new trickler reserved its chunks for 415. | A first reply gets at most the mean delay, not three times that. | 1,349 |
| 910018 | 2,621 | The producer's last sample showed a queue to its surviving sentry. It sent nothing, so no new sample came for a second. | A reported queue drains with time (`75902a4`). | 1,138 |
| 910032; 910024 | 3,040; 1,561 | Not traced. They were on time from `75902a4`. | | 1,192; 1,295 |
| 910002 | 1,982 | Half of the recipients had paused. The producer repeated to them for two seconds, ahead of its next witness. | A majority is suspended too, once later chunks are acknowledged (`75902a4`). | 1,206 |
| 910018, third block | 1,662 at `75902a4` | One sentry scattered to the other, which spent its uplink on 900 pushes. | An origin gets its turn last, and scatters instead of pushing (`27234f5`). | 1,138 |
| A trickling sentry, in a test | 2,064 at `27234f5` | The other sentry requested 59 chunks from the producer, and did not scatter them because the trickler offered them too. | A sentry scatters what it requests from its producer, and may repeat any chunk that it receives. | 974 at `957c05b` |
| 910056 at 160 | 3,551 at `864ef92` | Withholders were half of the peers, so the scatter ended. Then 60 peers requested the lost chunks from the producer. | A scatter lasts while a chunk is rare, and such repeats precede replies to private peers (`957c05b`). | 1,241 at `957c05b` |
| 910032 and 910018 at 160 | 3,400 and 1,948 at `864ef92` | A sentry's first pass never ended, so it repeated nothing. An unsent chunk that only dead targets lack causes that. | Suspended targets do not keep a chunk unsent (`957c05b`). | 1,249 and 1,326 at `957c05b` |
| Sweep seed 74 | 1,560 | The stale queue sample again, and one chunk repeated ten times into a link of 10 Mbit/s. | Each copy that may still be queued doubles the time until the next (`c3ded8a`). | 1,297 |

With seeds 1 to 3, the three attack files take 1,291 to 1,410. Their download rose from 1.01 to at most 1.025.
Sentry seeds 910060 to 910139 at 130 nodes had not been run before `957c05b`, and have one late block of 324.

Two tests had passed by 5 to 11 ms, and failed after the first rule. A last chunk went across an ocean while a near holder's queue was full, so that limit now yields
(890 to 817; the mean of 14 seeds is 790, as at `c761e7c`). A downlink ten times as fast as configured took 700 ms to fill, so the estimate now follows the throughput (mean 956 to 894).

Wrong guesses: the rule on hedging as the cause; the short timeout for any silent peer (1,292 and 1,329 against 1,339 and 1,334, so not kept); chunks that a sentry had only
requested, as the cause of 910018 at 160 (unchanged at 1,948; the rule stays without a measured gain). Peers also request from a former origin at different offsets, which was not measured alone.

Still late:

- 910017 takes about 1,655. The producer is the only running sentry of two private nodes, and three copies take 1,605. Likewise 910049 at 160 takes 1,961, where two uplinks carry six copies.
- 910106 at 130 takes 1,576. One private node gets nearly everything from the producer, after the scatter.
- Seed 74's scenario under other seeds, without its bogus block: 24 of 150 are late, against 25 before. With private producers and 800 KiB it is 30, against 48.
  In the five that were traced, the late node had just been throttled to 10 Mbit/s, and requested chunks again that waited in its own downlink.

The two violations of `cpu-overload` from seed 910000 at `3161a9e` were a goodput of 0.59, against a limit of 0.6. Nothing was lost. The ten cases now have 0.64 to 0.70,
and the largest download rose from 1.10 to 1.14.

## False claims

A review found three ways in which a neighbor could delay a block by lying. No adversary of the simulator lies about time.

- A claimed round trip of 1.9 s reserved chunks for that long: 595 became 2,455. A request now reserves a chunk for a fifth of the deadline at most, beyond its timeout.
- Any connection voted on the node's own queue, and faulty nodes can be the majority of those who dial. Only peers that the node chose vote now.
- Any neighbor could use up the budget for pushes with `Scatter` frames. The first announcer now has a budget of its own, and duplicates are verified.
  A faulty node that announces first can still take that budget.
