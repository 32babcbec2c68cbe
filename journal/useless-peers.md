# Peers that stay alive and forward nothing

Figures are simulated, in ms to the last node for 60 MiB, one seed. Each row was measured on top of the rows
before it. Single blocks vary by about 80 ms between otherwise equal runs, so smaller differences mean little.

## Problem

A crashed or paused peer goes silent and is dropped within 115 ms. A peer that trickles, withholds or has a
full disk keeps sending heartbeats, and claims an idle uplink. With a random fifth trickling, 1,000 nodes took
up to 1,559. With the producer's own peers doing so, an independent check found 4,870 for full disks and 9,834
for throttled links, at every node.

## A random fifth (288 nodes, worst of two to four blocks)

| Change | 1 Mbit/s | 50 Mbit/s |
|---|---|---|
| Start: each giver demotes a recipient whose duty fails | 1,276 | 1,362 |
| Members skip whoever has pushed nothing for four rounds | 1,379 | 1,305 |
| Offers carry those members as a bitmap, for other cells and the producer | 1,239 | 1,197 |
| The lag includes the age of the oldest queued push (two blocks) | 1,166 | 1,261 |
| Pushes that full sockets defer count as backlog | 1,253 | 1,278 |
| Missed turns are counted, not silent rounds; a failed pacer probe waits 30 s; blocked sockets count as a queue | 1,091 | 1,101 |
| If over a fifth of a cell is inactive, those members are served last | not run | 1,055 |
| Rounds end sooner; late chunks are no probes; replies to inactive members go last | not run | 1,015 |

- The bitmap is why the wire protocol is version 2. By itself, at 1,000 nodes: trickling 1,361 to 1,218,
  withholding 1,146 to 1,028, corrupting no change.
- The largest single cause was our own pacer. An overloaded member looked like one with too low an
  `uplink_mbit`, so it probed upwards and moved its queue into 31 sockets, where no backlog report saw it. It
  then attracted more duties: members sent 900 to 1,650 chunks. With probing off, 1,301 became 1,140.
- Wrong guess: that the producer started slowly. The trace mixed the clocks of different nodes.
- Wrong guess: that members marked inactive at the end of a block caused the imbalance. Fixing that gained nothing.
- Waiting for the 90th percentile of the lag before repair halved the requests but was no faster, and the 99th
  was slower (1,430). It is now the 75th. Counting replies as backlog gained nothing and was dropped.
- A mistake on the way: deferred pushes to paused members counted as backlog, and a cell with nine survivors
  took 5,579.

## The producer's peers (1,000 nodes, the block in which they fail)

| Design | Full disk | Trickle | Corrupt | Paused |
|---|---|---|---|---|
| Start: feed any reliable peer | 4,765 | not run | not run | not run |
| Probation: a peer with a failed duty gets only probes. Rejected | 2,087 | 4,533 | 1,978 | 1,403 |
| Dial all members of one other cell and make it the root | 1,555 | 1,661 | 1,505 | 1,207 |
| The failed cell is a leaf of that tree | 1,718 | 1,512 | 1,290 | 937 |
| A member is not demoted for its delegate; inactive members are served last | 1,282 | 1,526 | not run | not run |
| What only failed members hold is sent again | 1,288 | 1,392 | 1,287 | 932 |

Probation failed because chunks then entered at many cells, each with its own tree, and most trees led
through the failed cell. Requests sent ahead to another adjacent cell (`feeder`) gain 0 to 140 by themselves.
They were preferred to naming a new parent in heartbeats, because members need not agree on them.

Returning to the own cell once its members have restarted was tried and rejected: 1,227 to 1,493 became 1,862
to 2,176, because they come back empty.

## Smaller findings

| Problem | Change | Before | After |
|---|---|---|---|
| At 100 Mbit/s one duty outlasts every fixed margin (65 nodes, 6 MiB) | Margins grow with the cell's duty time | 1,178 | 964 |
| Regions of 9, 4 and 4 nodes formed one cell across oceans | A region of four is a cell | 1,028 | 961 |
| Reads of evicted witnesses counted as rounds, and marked whole cells inactive | Only pushes end rounds | 5,279 | 763 |
| Nodes that continued after a pause pushed missed blocks to each other, and lost their subscriptions for 75 s | They forward no imports of those blocks | 881 | 771 |
| A duty waited at a blocked link until the child cell imported it | It moves to another link after 20 ms | 1,027 | 964 |
| Pushes to inactive members filled the sockets (500 Mbit/s, 30 MiB) | They wait while most sockets are blocked | 1,223 | 1,016 |
| A full memory cache evicted the witness that the producer was pushing | It stays until the push ends | 15,357 | 739 |
| Members that missed turns only because chunks were lost upstream were served last (five cells, 500 Mbit/s) | Only those that sent under a quarter of a share | 1,261 | 1,021 |
| With few active members, a full uplink blocked too few of all sockets to be noticed | Idle sockets of inactive members do not count | 1,301 | 1,066 |
| A duty was repeated although an active link held its chunk (352 nodes, trickling neighbors) | It is not repeated | 1,373 | 1,249 |
| Each new producer probed above a correct `uplink_mbit` (reference network) | In a cell only a backlog starts a probe | 835 | 801 |
| The entry moved from one remnant cell to the next, then across oceans (80% of two regions cut off) | Another region only once, if no local peer works; what has spread is not sent again | 1,626 | 1,278 |
| A remote entry stayed for 30 s, and recovered cells stayed excluded (another fifth paused in each block) | Both last for one witness | 7,092 | 2,538 |

The own cell for four nodes costs a producer in such a region about 80 ms at 1,000 nodes (1,097 to 1,180).

## Open

If a producer's whole region fails in mid-block, its relay had to dial across an ocean and wait for slow start:
2,499 in `scenarios/independent/final`'s moving pause. [A standby cell](entry.md) solved that later.

A producer that is killed 100 ms into its upload and restarts needs 5 s to spread that block, which has no
deadline. Its peers request the same chunks. Importing from a sole holder in turns helps only while the block is
live. Rotating a peer's offers once, when they arrive, gained nothing (9,698 to 9,993); starting every pass at
a position of the node's own gave 8,686 to 5,090, and 13,890 to 7,061 after all nodes restart. The same rule for
slow links fixed sweep seed 282 (1,767 to 1,185).
