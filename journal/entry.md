# When the producer's region fails

Figures are simulated, in ms to the last node for 60 MiB, on the reference network or on a version of it with about
500 nodes. Runs that differ only in their seed vary by about 100 ms, so each figure names its number of seeds.

## Problem

The producer's relay could leave a failed entry cell, but only by dialing. Within its region that takes 15 ms. If the
whole region had failed, it tried the local cells one after another, then needed 4 round trips to connect across an ocean
and 3 more for slow start. The independent checks found 2,528 with another fifth paused in every block, 1,978 when the
region returned at the publish, and 8,140 when the producer's peers failed in four strikes, 150 ms apart.

An earlier entry said that a warm standby cell "would not help, because its members are the producer's peers too".
That holds for an attack on the peers. It was wrong for a regional outage, which is the likelier fault.

## Options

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

## An attack that follows the relay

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

## What it costs

A single strike on the producer's peers now starts the large dial too. `hard/lost-producer-neighbors` took 1,022 to 1,030 before
that trigger existed, and takes 1,235 with it, in one seed; other changes lie between those runs, so the cause is likely but
not isolated. That misses the target of 1.1 s, in exchange for a deadline that a repeated attack had missed by seconds.
