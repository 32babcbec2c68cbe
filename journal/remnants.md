# The survivors of a cell, and members that return

Figures are simulated, in ms to the last node for 60 MiB. Ranges and means are over 3 to 6 seeds.

## Three nodes are left in a region

With 97% of Singapore paused, the rest of a network of 488 nodes had the witness at 780 and the survivors at 1,487 to 1,938.
They pull over a few links of 160 to 218 ms. A trace showed that up to half of the replies were duplicates.

| Change | Mean before | Mean after |
|---|---|---|
| Requests expire by their position in the server's queue. The old rule repeated the oldest, which were about to arrive. New chunks are requested before repeated ones, and a cell below a third of its size requests at once | 1,600 | 1,438 |
| The same without the order of requests | | 1,479 |
| The same without requesting at once | | 1,601 |
| A late reply shrinks the window by its share of the excess wait, not by a whole chunk. Before, one burst took every window to 2 | 1,438 | 1,384 |
| The first window matches what padding has opened. Larger ones queued at the servers, and then overflowed the downlink | 1,324 | 1,236 |
| A cap on all open requests. Rejected: little gain for another rule | 1,236 | 1,195 |
| A request timeout of 120 ms. Rejected | 1,324 | 1,333 |
| Four random peers instead of two. Rejected: it gained 90 only before the windows were fixed | 1,212 | 1,230 |

With the producer among the survivors they now take 1,192 to 1,445.

## Members that have just returned

When 13 of 65 nodes returned at a publish, a few others took up to 1,673. A returned member's local connections work at
once, so it looked healthy, but its long ones were stalled in TCP's backoff or in slow start.

| For 2 s after its return a member | Case | Without | With |
|---|---|---|---|
| is the last choice for a duty from outside | 13 restart | 1,091 | 770 |
| is not left the export by its delegator | 13 restart | 1,079 | 770 |
| has no turn as an importer | 13 of 16 return from a partition | 1,231 | 963 |

With none of the three, the cases took 1,336 and 1,234. Three further rules gained nothing and were dropped: a shorter duty
check on cold links, not counting returned members toward the third, and a node's detection of its own return.

## Honest members taken for inactive

Under an attack on the producer's peers, single honest nodes finished 200 ms after their cell. Few chunks had reached the cell
at first, so they had missed turns, and were then served last.

| Change | Case | Before | After |
|---|---|---|---|
| A missed turn counts in proportion to the chunks of its round | corrupting peers | 1,215 | 1,148 |
| The same, which finds a mostly hostile cell later | five cells, full disks | 1,019 | 1,180 |
| Members that have sent almost nothing after two rounds are served last, without waiting for the count | the same | 1,180 | 963 |
| Unless they report a weak uplink | 8 of 32 at 100 Mbit/s | 1,043 | 876 |
| The turns of weak and inactive members go round, not to the least loaded | the same | 876 | 846 |
| The lag that delays repair is capped by that of the fastest fifth | 70% throttled | 1,509 | 1,352 |
| A round counts only if this node had its own turn. Rejected | 20% corrupt | 953 | 1,102 |
| Queued pushes are sorted again when a member's rank changes. Rejected | five cells, full disks | 964 | 963 |

Further options, as the mean of all blocks:

| Option | Case | Without | With |
|---|---|---|---|
| Nobody is served last for being idle. Rejected | 20% trickle at 1 Mbit/s, first block | 1,145 | 1,248 |
| Only if half of the cell is idle, and no member is excused. Rejected | 70% throttled | 1,493 | 1,913 |
| Idle means a twelfth of the share, not a quarter. Dropped: no clear gain | the same, with half of the cell | 1,913 | 1,874 |
| A weak uplink is no excuse if its downlink has a queue. Kept | 70% throttled | 1,480 | 1,422 |
| Members far slower than the fastest fifth have no turns. Kept | the same | 1,582 | 1,428 |
| The origin gives such members no duties either. Rejected: little gain for another rule | the same | 1,352 | 1,297 |

The case with 70% throttled stays marginal: 4 of 10 seeds were late when it was last run with several, and its test uses one that is not.

A peer that trickles can claim a weak uplink too, and is then served like an honest one. That costs about 100 ms with a fifth at 50 Mbit/s.

## A region of last sentries

In `sim-faulty-sentries` nearly all public nodes of one region are faulty. Each survivor is the last sentry of a private node, and
spends 55 to 70% of its uplink on duties and pushes. The worst block takes 1,870 to 2,659. One run each, none of them kept:

| Change | Worst block |
|---|---|
| Larger windows for copies from other cells | 1,994 |
| And inactive members do not count toward the third | 1,975 |
| And more random peers when many offers are overdue | 1,887 |
| Larger windows, and a lagging private peer goes before duties | 1,881 |
| All of these | 1,859 or 4,196, by the lag that counts |

The chunks reach such a cell over a few long links, and then need the same uplinks as the private nodes. Such a member now leaves
its cell and downloads alone; see [sentries](sentries.md#third-round-leaving-an-overloaded-cell).
