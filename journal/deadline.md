# Late blocks in the random sweep

All figures are simulated. A "late block" is a violation of P3 in one block of one scenario.

## The problem

The sweep counted missed deadlines without failing: 204 of 28,644 blocks. To see why, I took the 166 late
blocks of the first seeds from 100000 and read the traces of about 40 such cases.

| Scenario | Late blocks |
|---|---|
| `congestion_control = "cubic"` with packet loss | 86 |
| `"cubic"` without loss, where the window decays between blocks | 32 |
| A node throttled to 10 Mbit/s | 22 |
| Other, nearly all in small fixed meshes | 26 |

86% were in fixed meshes. The sweep has few throttled nodes, so I tuned that case on three stress sets: the
sweep's networks with default congestion control, no other fault, and 5 to 20% of the nodes at 10 or 30 Mbit/s
(witnesses up to 4 MiB), at 0.5 Mbit/s (up to 200 KiB), or at 100 Mbit/s (up to 14 MiB).

The figures within one section come from one build. Other parts of the protocol changed between sections.

## Padding in front of live chunks

A new mesh connection was asked for 6 MiB of padding at once. On a lossy path that takes many seconds, and
keeps 200 KB in the socket. In seed 100616 the announcement of a 1 KiB witness took 1.4 s over one hop.

The receiver now requests padding in steps that double, and stops after a step of more than three round trips.
On 103 scenarios that had been late, this left 79 late. (Any change does some of that, because a case near
the deadline is noise.) Starting the first 96 KiB before the round trip is confirmed finishes the warm-up
earlier: 64 late blocks became 48 in the meshes of the 10 Mbit/s set.

- A mistake: the token bucket allows one charge into debt, so the old code had paid for two warm-ups, and
  small steps paid for one. The burst is now two warm-ups.
- Three warm-ups failed the test of P5: 16.9 MB in the first minute from a peer that keeps reconnecting.

## A cut stripe tree

Behind a node that serves nothing, each hop of the detour waited 400 ms for its parent and then spent a round
trip on a request (seed 106106). A slow download with at most 64 missing chunks now parks requests at other
peers, ahead of their offers.

| Meshes with BBR, 1,544 blocks | Late | Download ratio without faults |
|---|---|---|
| No hedging | 16 | 1.033 |
| At all peers, from 250 ms after the announcement | 5 | 1.063 |
| From 400 ms | 7 | 1.041 |

I chose 300 ms. From 150 ms, all meshes downloaded 1.126 instead of 1.066, for 56 late blocks instead of 58.
Asking all peers at once sent a 10 Mbit/s node five copies (seed 403258). Rounds of two peers gave 45 late
blocks of 4,334 and a ratio of 1.025, against 49 and 1.034. Splitting the offered chunks evenly among the
peers was worse: 52 against 47.

## Repair in a small cell

Repair waits for the lag that most members report. In a cell of five, that was the ever-growing queue of one
member without a disk, so nothing was requested until the block was no longer live (seed 205318). Withholders
could also each cost a timeout in turn (209487). Members now hedge too, with offered chunks only. On 50 managed
scenarios that had been late, 49 late blocks became 29; on 3,472 other blocks, 9 became 5 to 7.

## Slow links

Thirty members push independently, so their sockets hold many seconds of a 10 Mbit/s link. Heartbeats waited
behind the chunks, connections were replaced, repair repeated what was queued, and a duty occupied the uplink for
1.7 s. With blocks of 3 MiB and 256 KiB in turns, the node fell 13 to 30 s behind. It now unsubscribes and pulls
within one window, and the test of that case requires 4 s for the large blocks and 1 s for the small ones.

| 10 and 30 Mbit/s set | Cells, 1,647 blocks | Meshes, 1,343 blocks |
|---|---|---|
| Pushes | 111 late | 129 late; 160 with hedging |
| Unsubscribe after 150 ms of queueing | 46 | 90 |
| After 80 ms | 37 | |
| Wait for the acknowledged end of pushes; no requests or duties once the link looks slow | 32 | 61 |

- No gain: preferring the server that is already answering (32 against 30), and replacing a silent connection
  after 1.2 or 1.5 s instead of 0.5 s (37 against 34 of 6,622 sweep blocks, and the same in the stress sets).
- Resetting the pacer to its lowest rate changed nothing in the sets. A private producer behind two slow sentries
  (seed 106263) went from 11 s to 3.5 s in the same step, which is still late.
- At 0.5 Mbit/s a request expired while its chunk was arriving. Not expiring while the link has a queue and has
  completed nothing: 137 late blocks of 2,027 became 117.
- Heartbeats alone fill such a link, so an unsubscribed member gets and sends one every 400 ms.
- False detection is the cost. Connections in slow start look like a slow link, and are now ignored. Thirty
  parallel pushes at 100 Mbit/s complete nothing for 170 ms, so the mode begins and must end again: that set has 37
  late blocks of 1,015 with the mode, and 32 without. Requiring five sixths of the peers to show the queue,
  instead of two thirds, raised the late blocks of the meshes from 30 to 41.
- If most peers had unsubscribed, the producer's relay kept giving duties to the rest and offered nothing for a
  second (seed 282). It now offers a small witness at once.

## A connection that works in one direction

After an outbound partition of a sentry, its private node heard it again, while the private node's own frames
waited 6 s for a retransmission timeout (seed 208973). Only the private node can dial, and it saw no silence. A
heartbeat now reports a long silence in `queue_delay_us`, and its receiver dials.

## Eviction before the header

With a 16 MiB cache and no disk cache, old bodies that readers had fetched again displaced a body that was
waiting for its header (seed 408120). That body is now evicted last, and not for a second fetch of another
body. Catch-up is exempt: a validator that is behind has no header for any live block, and would starve. A body that
is fetched only for a peer is not written to disk, where it had done the same.

## Result

Two runs of `witness-testnet sweep --count 10000 --deadline`, on seeds that I had not used. Neither had any other
violation. The checker has fewer exemptions than it had for the 204 of 28,644 at the top.

| `--seed` | Commit | Late blocks | With forced CUBIC | Others | Failed scenarios |
|---|---|---|---|---|---|
| 700000 | 047afbb | 145 of 28,747 | 130 of 7,153 | 15 of 21,594 | 81 |
| 710000 | 2b85260 | 157 of 29,103 | 123 of 7,353 | 34 of 21,750 | 90 |

At 047afbb, the worst block of `scenarios/hard/catch-up-and-readers.toml` takes 1,097 ms. In
`beyond-twenty-percent.toml` the block in flight when the pause ends takes 1,373 ms, the next
one 1,230 ms at the 499 due nodes, and all later ones at most 875 ms at all nodes.

## Throttled, misconfigured and uneven links

The start is `41666e6`. Times are ms to the last due node, for 60 MiB, one seed each; differences below about 80 ms
are noise. Each row was measured on top of the rows before it, and of unrelated changes.

### The pacer believed the wrong peers

`throttled-third.toml` took 1,324 and 1,572. I expected duties that were stuck at throttled nodes. The trace showed
one cell with 10 fast members of 33, whose pacers had fallen to 13 to 25 Mbit/s between two blocks: two thirds
of the members reported the queue of their own downlinks. The pacer now samples only active subscribers. With 256
nodes of which 60% run at 200 Mbit/s, 2,658 and two undelivered blocks became 1,287, 1,236 and 1,370.

### The pacer never learned a lower rate

A member that claimed 10 Gbit/s on 1 Gbit/s kept that rate for ever. The kernel takes only 128 KiB per socket, so the
delay stopped at 20 ms, below the 30 ms that lower the rate. On a link of 100 Mbit/s the same rule fell from 1,000
to 8 Mbit/s, because reports lag behind the queue. The throughput during a queue, corrected by the queue's growth,
gave 942 to 959 for 1,000 Mbit/s.

| 194 nodes with the claims of `wrong-uplink.toml` | Four blocks | Download ratio |
|---|---|---|
| Start | 1,000 to 1,038 | 1.074 |
| The rate falls to the throughput, then recovers as before | 856 to 967 | 1.023 |
| The throughput replaces the configured rate for 30 s | 818 to 872 | 1.008 |
| 110% of it, corrected again while the queue lasts | 793 to 885 | 1.005 |

- Only blocked sockets make it a measurement. A busy host has delays too, and would adopt its own demand as its rate.
- A mistake: sockets to another region are also blocked in slow start, so a producer's relay that had moved its entry
  measured a fraction of its link. Such a cell is no longer sampled.
- No gain: measuring for 150 to 250 ms instead of 75, and probing at a delay below 4 ms instead of 2.
- Members that claim too little still get no duties. Not tried: probing them with a duty in the first round.

### A producer with a faster link

At 10 Gbit/s the producer filled the downlinks of members at 1 Gbit/s. Duties and heartbeats queued there, and repair
repeated them. With 261 nodes and links as in `uneven-links.toml`: 1,680 to 1,789 without a limit, 1,503 to 1,573 at
133% of the median member's rate, and 1,494 to 1,597 at 100%, which had the fewest duplicates and was kept.

### Honest members that were served last

Members with a weak uplink, and those whose first turns were lost at throttled links, counted as inactive. They
were served last, and finished up to 400 ms after their cell.

| Inactive members are served last | `throttled-third` | `wrong-uplink` | `trickle` | Five cells, full disks |
|---|---|---|---|---|
| If they are over a fifth of the cell | 1,341 | 1,282 | 1,139 | |
| The same, but for at most 200 ms | 1,270 | 1,165 | 1,137 | |
| Only if they leave requests unanswered | 1,172 | 1,073 | 1,273 | 1,572 |
| Never | 1,092 | 1,088 | 1,240 | |
| If they are the majority | | | | 968 |

"Never" took 1,391 to 1,579 in five cells of which the producer's trickles. The rule has since been replaced by one that
excuses members which report a weak uplink; see [useless-peers.md](useless-peers.md).

### A slow region behind a fast one

Three cells at 500 Mbit/s behind two at 1 Gbit/s took 1,474 to 1,549, for a bound of about 1,150. Duties arrive twice as
fast as such a cell performs them, so every backlog grows. Members took the noise in those backlogs for an imbalance, and
gave one member 17 duties within 150 ms.

| Option | That region | 160 nodes at 500 Mbit/s, a fifth with full disks |
|---|---|---|
| Claims of backlog up to 1.5 s, not 0.5 | 1,434 to 1,590 | |
| More jitter in the choice of a delegate | 1,420 to 1,494 | |
| The median backlog widens every margin, in every cell | 1,245 to 1,258 | |
| Only in slow cells, and only for delegation and the duty check | 1,256 to 1,292 | 1,301, from 954 |
| The same with the 20th percentile; kept | 1,290 to 1,337 | 956 |

Widening every margin slowed `lost-busiest.toml` from 1,298 to 1,378. It also delayed the move of the entry away from a
cell at 300 Mbit/s, which then took up to 1,667. If the region is throttled to 500 Mbit/s without a change of
`uplink_mbit`, blocks take 1,456 to 1,488, and the first took up to 1,611 with other options: it also pays for the measurement.

### Slow links, again

New stress sets: 300 of the sweep's networks, of which those up to 40 nodes ran, with default congestion control and
5 to 30% of the nodes throttled. Witnesses have up to 1.5 MiB at 10 Mbit/s, 4 MiB at 30 and 14 MiB at 100, so many bounds
are above 1 s. Each set has about 1,450 blocks. The first three rows also include the larger networks, and have 1,550.

| Late blocks | 10 Mbit/s | 30 | 100 |
|---|---|---|---|
| Start, with the new pacer | 97 | 71 | 147 |
| Alone: no unsubscribing behind a single source | 80 | 47 | 140 |
| Alone: a reply may wait one round trip for the congestion window | 83 | 63 | 146 |
| Both, and a first window from the rate of the last pushes | | 38 | 125 |
| While chunks arrive, a hedge adds only a fraction of the rate | | 28 | 87 |
| Unsubscribed peers do not steer the pacer, which no longer restarts from its lowest rate | 63 | 21 | 88 |
| Unsubscribing up to 175 Mbit/s, if most peers are far ahead | 60 | 25 | 69 |
| After changes to meshes and cells | 73 | 28 | 64 |
| The peer at the 85th percentile is compared, not the median | | | 47 |

- A node at 30 Mbit/s had hedged 40 chunks at each of three peers, and then received duplicates for 2.5 s.
- In a line, pulling over 227 ms kept a window of 6 to 8 chunks, because it took a wait for TCP's window for a queue. Blocks
  took up to 10 s.
- Raising the limit to 175 Mbit/s for every node moved the late blocks of the 100 Mbit/s set from meshes (91 to 40) to
  lines (15 to 59) and cells (41 to 50).
- With the higher limit, the blocks after the first in `throttled-third.toml` take about 900. But the simulation took 3.5 times as long,
  because each request compared the offers of all peers. Servers are now ranked first.
- Where most of a cell was throttled, its median peer was not ahead, and nobody unsubscribed. With 60% of a region at 150 Mbit/s and
  a third of its links at 600, four seeds took 1,905 to 1,999, and 1,525 to 1,639 with the 85th percentile. Where all links have 100 Mbit/s,
  that raised the late blocks from 34 to 39. Also keeping members that are far behind from steering the pacer was faster in later
  blocks and slower in the first, and was dropped.
- No gain: spreading the requests over servers by their open requests.
- Wrong guess: that pulling would also help at 400 Mbit/s. Pushes keep that link full until its last 30 to 80 ms, so I did not try it.

### CUBIC

The model's decay of an unused window matches `tcp_cwnd_application_limited` and `tcp_cwnd_restart` in Linux. Its HyStart
takes one sample a round where Linux takes the least of at least eight, and has no exit on a train of acknowledgments. That
matters little: without jitter nearly as many blocks are late. The scenarios with forced CUBIC that had 141 late blocks:

| Variant | Late blocks of about 300 |
|---|---|
| Unchanged | 126: 60 in lines and rings, 40 in other meshes, 26 with a roster |
| Without jitter | 122 |
| `tcp_slow_start_after_idle = 0`, as the kernel settings require | 66 |
| Without loss | 43 |
| Without both | 10 |
| The default congestion control | 7 |
| Hedges parked at five peers, not two | 124 |
| That, with three times the chunks, in batches of four, from 100 ms | 120, and a download ratio of 1.23 instead of 1.19 |

So spreading the load over more peers gains little. These networks have few connections across each ocean, and at 0.1% loss
each carries about 56 KB per round trip, which is 0.4 MB in 1.5 s over 227 ms. Keeping a window open needs a full window of
padding per retransmission timeout, far above the padding budget. Several connections per peer remain untried.

### Result

| `diagnose FILE`, or the sweep | `41666e6` | `ce6462b` |
|---|---|---|
| `throttled-third.toml` | 1,572 | 1,155; seeds 1 to 3: 1,149, 1,188 and 1,326 |
| `wrong-uplink.toml` | download ratio 1.09 | 1.009, worst block 1,180 |
| `uneven-links.toml` | 1,679 | 1,637; its blocks of 60 MiB begin at 1,565 |
| `sim-uneven-links.toml` | 1,592 | 1,548 |
| 10,000 scenarios from seed 930000 | 167 late blocks, 141 with CUBIC | 159, of which 134 with CUBIC |

The sweep has hardly moved, because few of its scenarios have a slow link that is due. Of the 134, 103 keep the kernel's window
decay. Of the other 25, 21 have a link of 10 Mbit/s or less, and 4 are lossy meshes of degree 2 or 3. In between, the sweep had 196:
longer steps of padding in meshes had added about 38 blocks with CUBIC, which later changes to meshes took back. Closing a
connection whose padding is in flight when the link turns out slow brought seed 934519 from 6,920 to 1,990, helped no other seed,
and was dropped.

## What is still late

- **CUBIC on a long path**, as above: 3.5 MiB need 6 s over 93 ms at 0.1% loss (seed 106184, a line). The default is BBR
  on such paths.
- **Links of 400 Mbit/s for 60 MiB.** The checker's bound leaves out the publish call and the path through the tree, which
  take up to 150 ms. A whole cell at that rate takes up to 1,930.
- **Survivors at 600 Mbit/s** in a cell that has lost most members: 1,548 in `sim-uneven-links.toml`. The last section has later figures for this case and the next.
- **The block in which most of a cell is throttled** to 150 or 200 Mbit/s: up to 1,750 with 60% of 256 nodes.
- **A link that becomes slow while megabytes of padding are in flight** (seed 934519), and a private producer or node
  whose sentries are slow (933354, 939883).
- **Links at or below 10 Mbit/s** whose lower bound is above about 1.2 s, or that have just become slow.
- **Rings and lines** whose path crosses several oceans, with a lower bound near 1 s, once a loss or a cut adds a
  few round trips.
- **A producer that restarted a second earlier.** Over 227 ms its connections open after 0.7 s, and slow start needs
  seven more round trips for 1 MiB (seed 407319).

So lateness does not fail the sweep by default. CI runs its 300 seeds with `--deadline`.

## A fixed limit of 175 Mbit/s was wrong

The independent check found it, in its scenarios of 20 nodes at 200 Mbit/s. A node that had been throttled, or was only behind,
stayed unsubscribed, because the mode ended at 227 Mbit/s. Worst block of `netns-partitions`, simulated, mean of 8 seeds:

| Limit for a node that is far behind | ms |
|---|---|
| 40 Mbit/s, as before | 791 |
| 175 Mbit/s | 1,947 |
| 105 Mbit/s. Rejected: it moves the problem to slower networks | 794 |
| A third of the fast peers' rate, within 40 and 175 Mbit/s. **Chosen** | 877 |

At 100 and 150 Mbit/s the chosen rule is level with 41666e6: 982 and 910 against 973 and 896.

## Duplicates on full downlinks, and throttled cells

The start is `4d3baec`. Times are ms to the last due node for 60 MiB. "Pause" and "throttle" are the two faults of
`sim-uneven-links.toml`, each alone, with 30% of its nodes. Rows give the mean of the worst block over 3 to 7 seeds.

### Members at 600 Mbit/s

A trace of every chunk showed that the late members' downlinks were full from 400 ms on, and that 200 to 350 of
the chunks on them were duplicates. Their queue stayed below the 25 ms that stop repair, so they requested what was
waiting in the members' sockets. And a chunk that was both imported and exported was distributed twice.

| Option | Pause | Throttle |
|---|---|---|
| Start | 1,384 | 1,387 |
| No repair or offload above 75% of the link's rate; unsubscribed members do not overload a cell | 1,322 | 1,329 |
| On top of that, alone: no distribution of a chunk that another member offers | 1,268 | 1,288 |
| Alone: pushes no longer use up the request allowance, which had held repair for 100 ms at the end | 1,303 | 1,293 |
| Alone: only pushes count toward a full link | 1,342 | 1,348 |
| The first two together, at 85%. **Chosen** | 1,255 | 1,269 |

- No gain: offering chunks as soon as they are requested, which cancels their pushes (1,306 against 1,315 in a smaller case).
- Repairing on a full link after 150 or 300 ms more took members at 400 Mbit/s from 1,569 to about 1,700.
- A mistake: believing any member's offer. False offers by a fifth raised the slowest region's median from about 890 to 1,180.
  A distribution is now skipped only where pushes lag by 50 ms, which cost nothing elsewhere (1,308 against 1,302).
- Requests for gaps, added later, obey the same rule: 1,258 instead of 1,301.

### Most of a cell is throttled

Throttled members claim to be idle until their pacers follow, so the origin gave them the same chunk up to three times.
The case is 64 nodes, of which 70% fall to 250 Mbit/s at 100 ms of a block. Other changes landed between the rows.

| Option | Second block | First block |
|---|---|---|
| Start | | 1,637 |
| With the changes above | 1,651 | |
| Alone: margins follow the fast members, not the median | 1,526 | |
| Alone: a throttled member reports its downlink's queue as backlog | 1,338 | |
| Both, and only peers that keep up are evidence of a node's links | 1,207 | 1,230 |
| Members that report a link too slow for the deadline are served last | 1,127 | 1,104 |

- A mistake: at first every member reported its queue. Those at 600 Mbit/s then got no turns, counted as idle and were served
  last: 1,330 without any fault, and 1,461 instead of 1,293 beside a pause. The small cases had not shown it, and the whole
  scenario took 1,788. Now only a link below 40% of its configured rate reports, and a link that is 1.4 times slower is excused.
- The only fast member of a throttled cell took the members' queues for its own, and requested nothing for 400 ms: 1,916,
  and 1,369 with the filter on peers. In stripe trees that filter made a test late, so it applies only in cells.
- Unsubscribed members still had turns as importers. Counting them as absent gained 170 to 310 ms in four networks with a third throttled.
- No gain: the 5th percentile of the delays instead of the 33rd; never lowering the rate while the downlink is full;
  probing above a measured rate after 200 ms instead of 1 s.

### Starved processes

One machine with 32 cores, at a load of 20 to 60 from other work; the 20 nodes of `netns-partitions.toml` without its faults.

- Confined to one core for 6 or 8 s, the first blocks took 7.8 and 9.2 s, which resembles the unexplained 12 s. A block that is not
  complete when it stops being live is fetched only between the later ones. After the blocks that the confinement had delayed, all took 450 to 1,030 ms.
- Wrong guesses: that a measured link rate or the slow-link mode outlasts the starvation. With every relay stopped for 10 to 250 ms
  at random, no pacer adopted a measured rate, and at most one node entered the mode, which it left afterwards.
- An idle pacer regained only 0.4% of its rate per adjustment. It now regains 3%, as a busy one does.
- Dropped: letting the pacer make up for 25 ms of lateness instead of 4. The times stayed within the noise (1,016 to 2,014 against 900 to
  1,971), and the bursts lowered the rates to about 130 of 200 Mbit/s.

### What remains

- `sim-uneven-links.toml` takes 1,344 at its seed, 1,366, 1,402, 1,380 and 1,363 at seeds 1 to 4, and 1,601 at seed 5273056. There, one
  member detaches with half of the witness and a busy downlink, and gets 300 duplicates because the other members push on. Detaching
  only below 45% of the link's capacity gave 1,410; a limit of 60% changed nothing.
- `uneven-links.toml` takes 1,533 to 1,569, from 1,687.
- Of the first 1,000 scenarios from seed 930000, 3 blocks are late, all with forced CUBIC; at the start there were 4.
- At 400 Mbit/s the bytes take 1,315 ms, and begin to arrive about 190 ms after the publish call in the farthest region. Most such
  nodes receive no duplicate.
- A cell with a dozen members at 600 Mbit/s that must feed other cells uses its uplinks fully.
- `has_left_slow_start` is still a second definition of a cold connection. Stripe trees use it, and their padding takes longer than 12 round trips.
