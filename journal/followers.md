# Follower groups

## Problem

A chain has several times more full nodes than validators. As observers, each downloads its own copy: with release 0.4.0, 50 observers of four relays took 24 to 28 s
for a block of 4 MiB on links of 100 Mbit/s. They need a swarm of their own, which the validators neither list nor pay for.

Times are in ms and simulated unless stated. `A/B` is the last gateway after the publish call, and the last node after the first gateway, less their one-way delay.

## The design

A group is an ordinary roster network. Three things differ, and each is a few lines in the core:

1. A gateway dials `upstream_peers`, to which it is an observer. The validators' side has no new rule, except that a listed observer needs no slot.
2. It scatters each live chunk that it has pulled from them, as a sentry does for a private producer. It requests those chunks in random order.
3. In catch-up, only a ready peer is a quorum.

There is no new frame or extension, so a relay of 0.4.0 can feed a group.

## How chunks enter the group

50 validators in three regions, 60 MiB, 1 Gbit/s, two gateways with four upstream peers each. The table has the second block, and one seed.

| Variant | 10 nodes | 60 nodes | 35 in three regions | 52 nodes, 4 MiB, 100 Mbit/s | Copies fetched per gateway |
|---|--:|--:|--:|--:|--:|
| Gateways only answer requests | 1,252/1,555 | 1,156/10,524 | 1,242/8,980 | 726/4,331 | 0.92 |
| They scatter, and pull in index order | 1,148/141 | 1,045/73 | 1,025/154 | 744/218 | 0.88 |
| **They scatter, and pull in random order** | 1,184/80 | 1,039/39 | 1,038/117 | 734/155 | 0.79 |
| The same, and upstream offers do not count as holders | 1,161/86 | 1,049/34 | 1,043/120 | 775/153 | 0.79 |

- **Requests alone collapse.** Every follower asks the gateway for the same first chunks, so it uploaded 12 copies, and the backlog grew with each block.
- **Random order** lets each gateway take part of the witness from the group, and shortens the lag by a quarter to a half.
- **A wrong guess:** that the upstream peers' complete offers would end the scatter early or hide lost chunks. The scatter already discounts peers that claim everything. The rule was removed.

Not built:

| Option | Why not |
|---|---|
| Gateways as private peers of the validators | Those are served before the swarm, can make a sentry fetch, and vote in catch-up |
| A fixed share of the indexes for each gateway | It needs to know which gateways work. Random order needs no detection: with one gateway paused, the 60 nodes took 1,037/69 |
| Gateways that follow the validators' roster and choose their own peers | A node would hold two rosters, and every validator would have to admit strangers. The price is that an operator names the peers |
| Limits on `witness_len` that spread from upstream | Most followers have no connection to a gateway, so any peer would have to be believed. The group's authority signs its own limit, and gateways warn |

## Whom a follower trusts for readiness

Validators that all start together confirm each other by majority. A group that did so would be ready without having heard the validators. After a loss of all its disks, one hostile
follower could then give it the other side of an equivocation; a test shows that with the rule switched off. Making the gateways every follower's voters would need 1,000 connections at each.
So the neighbors stay the voters, and only a ready one counts. Readiness then spreads from an upstream relay through the gateways, and a running group keeps it without them.

## Old witnesses

The first version added the gateways to the search of every stalled download. That also dials them when a live witness is late, from every follower at once. They are now dialed as archives, only for
old witnesses, and they keep every height. Without any rule, a distant follower still found a gateway among the expected holders, by chance and a second or more later.

An upstream peer fetches nothing for a gateway, because a hostile one could then cost more than an observer. On real processes, a follower read 200 witnesses of 1 MiB that its group had never had
in 10 s, and in 47 s if their heights were final at the gateways. The other followers downloaded them too, as the neighbors of any stalled node do.

## Faults

The network of the first table. Each cell is the worst lag of any group and block.

| Fault | One gateway of each group | A fifth of every network |
|---|--:|--:|
| Pause | 166 | 158 |
| Corrupts chunks | 169 | 193 |
| Offers all, and sends none | 162 | 191 |
| Drops chunks | 178 | 269 |
| Trickles | 172 | 258 |
| Floods requests; invalid frames | 181; 171 | 165; 140 |

With a hostile gateway in each group, the validators took 816 to 824, against 821 to 825 without followers. In the right column, the hostile fifth included both gateways of the group of 60, which is then not judged.
Eight slow gateways around five validators, at 80% of the link, took those from 458 to 469 to between 459 and 493. An observer's offers still count among the reports of a producer's scatter, which that case was meant to exploit.
When both gateways of 700 nodes paused for 900 ms in mid-block, all nodes had the witness within 134 ms of each other.

## Targets

[Performance](../docs/performance.md#followers) has the results. The large scenario was run twice. The first time, every group had two gateways, and the paused fifth included both of one group of 1,000, so
only 4,000 followers were judged: 1,320 and 244 at worst. One group in 25 loses both of two gateways that way. The two largest groups now have three, and that group keeps one.

## What is left

- **An upstream peer that produces has no spare capacity.** In case 106 of the corpus, six of the eight validators of a region were cut off, and the last upstream peer of a group's last gateway was the producer.
  It repeated chunks for its failed recipients, which goes before observers, and the gateway took 2,180. The other 11 cases of seeds 100 to 111 passed. Serving observers earlier would cost validators, and was not tried.
- **With CUBIC forced on paths of 227 ms,** a group of 12 in two regions had lags of up to 568 for witnesses below 1 MiB, against 100 with the default. That was the only failure in 80 random scenarios of the sweep, to which three groups were added by hand.
- No group ran on several hosts.
