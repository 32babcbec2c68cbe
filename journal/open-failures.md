# What the core still fails

Three scenarios break the deadline of promise P3. **CI passes only because `.ci/late-scenarios` lists them.** The checker still reports
each one, and no scenario or seed was changed. Figures are simulated, in ms, at `c68d9d4`.

| Case | Worst | Bound in CI | `d7c1c22` | Cause |
|---|---|---|---|---|
| `mesh/packet-loss` | 1,553 | 1,650 | about 1,700, not in its CI | A long hop with loss takes three times its delay, and a chunk from Tokyo needs two of them. |
| `hosts/1000/mesh-faults` | 1,609 | 1,700 | similar cases took 1,650 | One restarted node has six connections of over 210 ms, all in slow start. |
| `load/uneven-links` | 1,542 | 1,665 | 1,580, not in its CI | The announcement and the bytes alone take 1,482. See [late blocks](late-blocks.md). |

Several other cases pass by less than 100 ms, and any change moves a case by about 50. [Mesh priorities](mesh-priorities.md) names two that pass partly by chance.
Outside CI's seeds, about 2% of the sweep's scenarios have a late block. Nearly all of those have CUBIC on paths of 227 ms, or a node throttled to 0.5 Mbit/s.
The 10,000 scenarios from seed 5000000 kept every other promise, and 603 of their 335,859 blocks were late.
Unseen corpus seeds had 19 late blocks, which were not traced: 15 in meshes, `sentries` 920001, 920017 and 920033, and one under attack.
Sweep seed 3002520, with blocks every 50 ms, delivers everything but takes up to 62 s.
A read of a body that no neighbor holds makes every node that joins the search download it, where the first core used one path. See [forgotten-tests](forgotten-tests.md).

## Safety

A second sweep of 10,000, from seed 6000000 at `44787d6`, found four failures. All four seeds pass now, with `sweep --deadline`. In seeds 6009304 and 6009505 one node delivers too long after
a late header; they were not traced. The other two were traced in outline:

- **P1, seed 6001773.** A private producer equivocates, all five public nodes are rolled back at once, and half of the nodes pause. One restored node then accepts the other side.
  P1's condition probably excludes this, since no peer that it chose knows the block, but the checker reports it.
- **Delivery, seed 6002565.** A line with sentries without headers, no disk cache and a block every 50 ms. All four public nodes are wiped, and a reorg of 4,046 blocks follows.
  Their catch-up takes about 10 s, and the last node never gets 41 of 5,000 blocks.
- **P5**, by reading. A peer that must fill the whole downlink has no limit on its open requests until its budget is exhausted, so one late backlog can exceed 16 MiB.

## Tried for the meshes

The mean is over 14 cases of 100 nodes, with a standard error of about 15. The baseline is 1,435.

| Rule | Mean |
|---|---|
| Lost chunks are sent again first, not last | 1,423 |
| Distant clients, near clients or the longest queue are served first | 1,436; 1,494; 1,449 |
| A further price for the supplier's queue, or for its round trip | 1,453; 1,455 |
| A margin of 3 or 14 queues, not 8, for a request that can be cancelled | 1,458; 1,464 |
| The last two fifths of a witness go to a second peer (`5e10d65`) | 1,376 against 1,384 on 36 other cases; removed |

Of 262 random settings of all constants, none brought the trickling test below 1,519. Any change moves a case by about 50, so a longer search would have found constants
that pass these seeds and gain nothing. That was not done. The guess then was that only routes balanced before the block could cure it. That was wrong: see [mesh priorities](mesh-priorities.md).

## Found late

The corpus draws mostly small networks, and passed while the aimed scenarios with 1,000 nodes took up to 7,756. They should have run after every change.

- Withholders claim every chunk, which confirmed chunks that had not spread, and the producer answered their requests before it repeated anything. Repeats now go first,
  and a chunk that barely half of the peers offer is pushed on.
- A refusal was divided by the number of open requests, so a refusing peer looked fast: one node sent 9,000 requests in 300 ms. The last chunks then waited for one untested peer after another.

Together (`d224aa9`): `neighbors-withhold` 7,756 to 1,234, `producer-region-withholds` 3,421 to 1,289, `withhold-small-regions` 3,578 to 1,343. That commit also caps the queue at each peer,
which took a block every 625 ms from 1,530 to 1,080. It made the tests `overstated_uplinks_do_not_delay_the_second_block` and `last_node_of_a_region_pulls_from_the_others` fail again.

## Hosts

At `78af703`, 1,000 hosts missed the deadline in 8 of 12 blocks, by up to 6,431 ms; [the series](host-series.md#1000-hosts) has what is known. On 97 hosts, sentries
and a mesh miss it with faults. [The figures of 0.3.0](figures-0.3.0.md) has the tables, and [busy hosts](busy-hosts.md) the cause of the earlier gap to `d7c1c22`.

## An independent check

A black-box check of `ee41a8b` with 12 processes recorded 566 blocks and 6,843 reads, through crashes, pauses, old disks, reorgs, roster changes and a signer failover. None was wrong, missed or late.
It did not use floods, network delay or power loss. It also found that a damaged body delayed a streamed read by 2 s, and that `status` advised freeing disk space when finality had stalled. `22193bd` fixes both.

## Unseen seeds, before the fixes

The corpus at `e6c8748` from seed 900000, for the families that finished. [The corpus entry](corpus.md) has the first core on the same seeds.

| family | cases | blocks | median | p99 | worst | >target | >deadline | download | upload | control | CPU | copies | goodput | recovery | violations |
|--------|-------|--------|--------|-----|-------|---------|-----------|----------|--------|---------|-----|--------|---------|----------|------------|
| attacks | 30 | 120 | 983 | 1253 | 1288 | 6 | 0 | 1.08 | 5.00 | 1829 | 236 | 58 | - | - | 0 |
| every-second | 30 | 171 | 939 | 1199 | 1383 | 1 | 0 | 1.09 | 1.78 | 1592 | 228 | 35 | - | - | 0 |
| failures | 30 | 140 | 891 | 1176 | 1209 | 18 | 0 | 1.09 | 2.14 | 1659 | 233 | 33 | - | - | 0 |
| link-overload | 10 | 150 | 1266 | 1983 | 1989 | - | 50 | 1.04 | 1.13 | 1348 | 160 | 35 | 0.85 | 1 | 0 |
| mesh | 30 | 113 | 1497 | 7960 | 8433 | 56 | 56 | 1.09 | 3.11 | 1250 | 220 | 188 | - | - | 56 |
| reference | 30 | 90 | 852 | 957 | 957 | 77 | 0 | 1.04 | 1.42 | 1590 | 222 | 32 | - | - | 0 |
| sentries | 30 | 121 | 1080 | 1580 | 1642 | 9 | 3 | 1.12 | 4.24 | 1812 | 243 | 43 | - | - | 3 |
| small | 30 | 120 | 291 | 407 | 417 | 0 | 0 | 1.09 | 2.39 | 560 | 62 | 27 | - | - | 0 |
| sustained | 10 | 160 | 979 | 1097 | 1099 | 0 | 0 | 1.02 | 1.17 | 1349 | 206 | 18 | - | - | 0 |
| ten-gigabit | 30 | 90 | 325 | 405 | 405 | 90 | 0 | 1.08 | 2.43 | 661 | 137 | 26 | - | - | 0 |

## Structure

`forecast/` is a second request scheduler with its own peer estimate. A review counted about
15,400 lines in the core, against a target of 8,000 and the first core's 14,253.
