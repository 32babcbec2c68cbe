# When the producer's cell or region fails

Figures are simulated, in ms to the last node for 60 MiB, on the reference network or on a version of it with about
500 nodes. Runs that differ only in their seed vary by about 100 ms, so each figure names its number of seeds.

## Problem

At 4d3baec the relay moved its entry from one cell to the next, with a warm standby cell in the nearest region
([below](#the-standby-cell-until-4d3baec)). Each independent check had found another late case, and each had been fixed
alone. So a script drew one-block scenarios at 500 nodes: one to four faults or adversaries of ten kinds, a fifth in all,
on the producer's peers, the busiest nodes, whole regions or random nodes, from 60 ms before the publish to 1.3 s after.
**11 of 79 were late.** The worst needed no combination: the busiest fifth corrupts from 300 ms on, and the block takes 6,681.

That fifth is the producer's region and the nearest one. The traces showed three causes:

1. Trying cells in turn costs 100 to 400 ms for each hostile one, and the standby cell was hostile too.
2. The check of the spread counted only first attempts, so after the last new chunk no entry could fail any more.
3. After four attempts, all at the same cell, the relay gave up. Every node then pulled the rest from the relay itself.

The same script was the most useful step of this work. The hand-written cases had all been met.

## Options

The first rows are the mean, and the number of late runs, of the 12 to 14 worst scenarios, one seed each. The sets
differ a little between rows, so each row has its own comparison.

| Change | Before | After | Outcome |
|---|---|---|---|
| Coverage: 12 random peers, one vote per cell, and overdue chunks go to another cell | 1,742, 8 late | 1,411, 6 | kept |
| An idle uplink repeats unconfirmed chunks at once; retries count in the check of the spread | 1,411, 6 | 1,360, 4 | the first part kept |
| All peers get chunks after the second failure | 1,396, 3 | 1,393, 4 | no gain |
| The spread is checked chunk by chunk | 1,281, 2 | 1,258, 2 | rejected: a lag of 100 ms would end a healthy entry |
| No check that chunks leave the region | 1,258, 2 | 1,258, 2 | removed; coverage does that |
| No standby cell. After one new local cell, cells among 28 random peers take turns | 1,258, 2 | 1,206, 0 | the sample kept |
| The same without the local cell | 1,206, 0 | 1,203, 0 | see below |

Wrong guess: that equal turns are enough, because most of a random sample is honest. An attack on the producer's peers
takes the sample first, and none of the 12 scenarios had one with corrupting peers. Two seeds each:

| Design | Its peers corrupt | They trickle | The busiest corrupt, from two regions |
|---|---|---|---|
| 4d3baec | 1,163, 1,291 | 1,188, 1,302 | 6,681, 3,720 |
| Equal turns among all peers | never | never | 1,182, 1,173 |
| And new dials after any stop | 1,473, 1,487 | 1,266, 1,298 | not run |
| Three scopes in turn: the cell, new nodes of the region, all peers | 2,161, never | 1,134, 1,204 | 1,534, 1,729 |
| Chunks in proportion to each group's successes. **Chosen** | 1,064, 1,079 | 1,252, 1,282 | 1,219, 1,213 |

"Never" is not within 2.3 s. Any fixed order of scopes is wrong for one of the attacks. Proportional shares need no order and no
timeout: a group that passes on nothing gets a few chunks, and then no more.

| Value | Mean of 12 | Chosen value |
|---|---|---|
| 90 ms between early attempts, not 30 | 1,230 | 1,205 |
| Distance counts more: 30 ms of passing time, not 100 | 1,213 | 1,205 |
| One initial success, not two | 1,216, 2 late | 1,205 |

Early attempts first applied after any loss. In two cells with a fifth trickling, the last 100 chunks were then distributed
twice, and the download ratio rose from 1.02 to 1.05. They now need a scattered witness, or three failures of that chunk.

## Waves

Last time the large dial was suspected of slowing `hard/lost-producer-neighbors`. It did: 265 handshakes at once occupy the
event loop for about 200 ms, and the relay sent 40% of its rate meanwhile. Two seeds each, at 1,000 nodes:

| Dials | One strike on its peers | Four strikes |
|---|---|---|
| Ten cells at once | 1,195 | 1,179 |
| One cell | 1,014 | 2,127 |
| Three cells | 1,045 | 1,628 |
| One cell every 40 ms | 1,089 | 1,419 |
| One every 20 ms. **Chosen** | 1,096 | 1,230 |

Random nodes of all regions were worse than the nearest region first (1,713 against 1,477 and 1,610 in one scenario): a chunk
in a cold socket across an ocean arrives after the deadline.

## An attack over several blocks

The independent check then wrote `staggered-faults/sim-slow-and-lying-neighbors`, in which three groups of the producer's
peers turn hostile in successive blocks. 4d3baec never delivers its second and third block, and the first version of the
scattering never delivered the second: it dialed only after losing peers, and these stayed connected. Two seeds each:

| Change | Second block | Third block |
|---|---|---|
| 48 lost chunks start the waves too | 1,505, 1,601 | 1,722, 1,773 |
| And unreliable nodes of the sample are replaced | 1,456, 1,537 | 1,599, 1,868 |
| And the waves start at each publish. Rejected | 1,464, 1,480 | 1,558, 1,600 |
| Instead, a sample of 128 for 30 s after a stop | 1,387, 1,404 | 1,187, 1,360 |

New connections are too slow however early they start; only warm ones help.

## The size of the sample

Three of the 79 scenarios were still late, all with two or three strikes on the producer's peers within one block.

| Sample, at 500 nodes | The three | Their mean with two others |
|---|---|---|
| 28 | 1,781, 1,593, 1,520 | 1,520 |
| 56 | 1,479, 1,430, 1,071 | 1,278 |
| 128 | 1,169, 1,178, 948 | 1,118 |
| A sixth of the roster, 83. **Chosen** | 1,338, 1,252, 1,021 | 1,194 |

With a sixth, the relay has more peers than may be faulty. The rule replaced the larger sample after a stop, and took the
attack over several blocks to 1,004 to 1,275. Four strikes at 1,000 nodes fell from 1,230 to about 1,010.

It is not free. At 1,000 nodes a block without faults went from 784 to 807, because the announcements and heartbeats of 166
more peers interrupt the first chunks. Spreading those heartbeats over several ticks gave 798. One strike on all peers went from
1,159 to 1,341, since the waves then brought the relay to 540 connections and saturated its core; with 256 nodes in sample and
waves together it takes 1,206. The deadline is a promise and these are targets, so the cost was accepted.

Only the current producer has the large sample, because its padding would delay the downloads of a later one. It grows by 48
nodes a second, so **the first two blocks of a turn have less protection.**

## Members that have just returned

The relay first also scattered if most of its cell had returned within 2 s, because their links to other cells are cold. The
independent check found 1,788 in simulation and 1,986 on hosts: those members then got the witness over the same cold links,
and through the two that had stayed. With 13 of 16 members returning from a partition, over 28 seeds:

| Variant | Late runs | Worst | Mean of the worst blocks |
|---|---|---|---|
| Scatter | 1 | 1,762 | 1,291 |
| Use the own cell. **Chosen** | 0 | 1,451 | 1,259 |
| Scatter, and offer the body once it is covered | 1 | 1,583 | 1,285 |
| Both | 1 | 1,576 | 1,254 |

One late run in 28 is weak evidence, so the variant with one rule less was taken. The case stays close to the deadline.

## Tried last, and open

| Problem | Attempt | Result |
|---|---|---|
| A producer's relay is a private node's last sentry | Once all is sent, replies to it alternate with the repeats | Four cases: 1,421 to 1,504 without, 1,440 to 1,490 with. Dropped |
| A member detaches with a busy downlink | Limits of 45%, 60% and none | `sim-faulty-sentries`, one seed: 1,973, 1,551 and 1,898. The cause was padding, and without it 45% and 60% gave 1,357 and 1,384. 45% stays |
| Honest members of a throttled cell are late | Copies from other cells after 150 ms, not 300 ms and two round trips | One case went from 1,914 to 1,562, another from 1,334 to 1,521. Dropped, and detaching replaced that rule |
| `sim-mesh-restarts` is late with half of its seeds | A new connection keeps its penalty 1.5 s longer during a download | 2 of 6 seeds late, one at 2,068. Not kept |
| Seven resumed hosts stalled for 3 to 6 s, once | Six simulations with staggered resumptions; then slow-link mode forced 80 ms after the resumption | No node unsubscribed by itself, and a forced one recovered within that block. So the guess, stale heartbeat delays, is unconfirmed; a stalled fsync is another |

A former producer in `sim-partition-at-rotation` went from 1,069 to 1,535, and was not traced. The rejected variants of this
entry and of [gaps.md](gaps.md), and the script that drew the scenarios, were not committed.

## The standby cell, until 4d3baec

### Problem

The producer's relay could leave a failed entry cell, but only by dialing. Within its region that takes 15 ms. If the
whole region had failed, it tried the local cells one after another, then needed 4 round trips to connect across an ocean
and 3 more for slow start. The independent checks found 2,528 with another fifth paused in every block, 1,978 when the
region returned at the publish, and 8,140 when the producer's peers failed in four strikes, 150 ms apart.

An earlier entry said that a warm standby cell "would not help, because its members are the producer's peers too".
That holds for an attack on the peers. It was wrong for a regional outage, which is the likelier fault.

### Options

| Change | Case | Before | After |
|---|---|---|---|
| 16 warm connections into a random cell of the nearest region. Only connected cells are candidates, and no tree leaves the failed region | the producer's region pauses at 300 ms, 4 seeds | 1,189 to 1,367 | 932 to 966 |
| The same | 80% of it pause at 10 ms, 4 seeds | 1,249 to 1,368 | 1,046 to 1,089 |
| Move to the standby cell at once. **Rejected** | the producer's peers trickle, corrupt or have full disks, 2 seeds each | 1,291 to 1,467 | 1,752 to 2,099 |
| Wait 40 ms for a new local cell first | the same | 1,752 to 2,099 | 1,313 to 1,520 |
| Only 8 standby members. Rejected: no gain, and half the rate | the same | 1,313 to 1,520 | 1,298 to 1,495 |
| Inactive members no longer end the quorum of the entry | the region returns at the publish | 1,256 to 1,645, 6 seeds | 1,363 and 1,379 |
| A cold remote entry takes only the overflow of warm peers | the region and half of the next fail, the file's seed | 1,297 | 1,168 |
| A remote entry's blocked sockets do not steer the pacer, with the row above | the same | 2,015 | 1,168 |

The first three parts were built and measured together, so their single gains are unknown.

Peers in other regions also show whether chunks leave the entry's region. That check is ignored once a cell has been
hostile, because those peers are then probably hostile too, and would send the relay to a hostile standby cell.

### An attack that follows the relay

Each strike takes 50 of the relay's current peers. Noticing a failure takes 115 ms, so with one cell at a time nearly
nothing spread in the first 600 ms. What helps is more peers than the attacker may take.

| Dials | Worst of 4 seeds | Mean |
|---|---|---|
| One more local cell in each round | 1,930 | 1,744 |
| From the second round, remote cells too | 1,776 | 1,646 |
| Four local cells at the first failure | 1,968 | 1,639 |
| And two remote ones | 1,557 | 1,459 |
| And four | 1,626 | 1,487 |
| Caps of six, with four and four at first | 1,447 | 1,375 |

Three hundred handshakes are too costly for every failure, so they need evidence of an attack.

| Evidence | Seeds | Worst | Mean |
|---|---|---|---|
| A second failure, or a depleted standby cell at the first | 8 | 1,907 | 1,485 |
| The same, checked at every tick | 8 | 1,645 | 1,490 |
| And the pacer keeps its rate while the entry fails | 8 | 1,579 | 1,440 |
| Half as many live peers as at the publish. New connections hid the loss | 8 | 1,680 | 1,431 |
| Half of the peers of the publish are gone. **Chosen** | 10 | 1,489 | 1,376 |

These seeds were also used for tuning. The margin is thin, and the checked file itself, whose strikes come in the second
block, takes 1,518. The bottleneck is three round trips of slow start after the last strike. Neither the 300 handshakes nor
their heartbeats were measured on real hosts, which had only 65 nodes.

### What it costs

A single strike on the producer's peers now starts the large dial too. `hard/lost-producer-neighbors` took 1,022 to 1,030 before
that trigger existed, and takes 1,235 with it, in one seed; other changes lie between those runs, so the cause is likely but
not isolated. That misses the target of 1.1 s, in exchange for a deadline that a repeated attack had missed by seconds.
