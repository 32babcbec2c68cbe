# What the swarm still fails

`.ci/run` does not pass at `d224aa9`. Figures are simulated, in ms, against the deadline of 1,500. [The sweep](sweep.md) and [meshes](mesh-push.md) have their own lists.

| Scenario | Worst | Cause |
|---|---|---|
| `attacks/busiest-corrupt` | 3,523 | Not traced. Every node is late, so the witness leaves the producer slowly. |
| `sentries/busiest-faulty` | 5,536 | One private node requests only as fast as a trickling sentry answers, after its other one sent a bad chunk. |
| `sentries/private-producer-and-pause` | 1,740 at `ee41a8b` | Not traced. |
| `load/uneven-links` | 1,654 | Slow nodes let their window grow. With the downlink estimate and the window held at their configured size: 1,537. |
| `load/slow-links` | 3,633; its bound is 3,589 | At 89% of the link, each block is 140 later than the one before. |
| `mesh/*`, `hosts/*/mesh-faults` | 1,529 to 2,244 at `ee41a8b` | See the mesh entry. |

A read of a body that no neighbor holds makes every node that joins the search download it, where the first core used one path. See [forgotten-tests](forgotten-tests.md).

## Found late

The corpus draws mostly small networks, and passed while the aimed scenarios with 1,000 nodes took up to 7,756. They should have run after every change.

- Withholders claim every chunk, which confirmed chunks that had not spread, and the producer answered their requests before it repeated anything. Repeats now go first,
  and a chunk that barely half of the peers offer is pushed on.
- A refusal was divided by the number of open requests, so a refusing peer looked fast: one node sent 9,000 requests in 300 ms. The last chunks then waited for one untested peer after another.

Together (`d224aa9`): `neighbors-withhold` 7,756 to 1,234, `producer-region-withholds` 3,421 to 1,289, `withhold-small-regions` 3,578 to 1,343. That commit also caps the queue at each peer,
which took a block every 625 ms from 1,530 to 1,080. It made the tests `overstated_uplinks_do_not_delay_the_second_block` and `last_node_of_a_region_pulls_from_the_others` fail again.

## Hosts

At `ee41a8b`, 97 hosts with 2 cores, one run of four blocks each (median / worst): `d7c1c22` 1,186 / 1,269; the swarm 1,373 / 1,576; without the rate estimate 1,395 / 1,452; with larger batches
1,470 / 1,512; with a window 2.5 times as large 1,390 / 1,411. So neither the window nor the batches explain the gap, against the guess in [overload](overload.md). The cause was the cap on each peer's queue: see [busy hosts](busy-hosts.md).

## An independent check

A black-box check of `ee41a8b` with 12 processes recorded 566 blocks and 6,843 reads, through crashes, pauses, old disks, reorgs, roster changes and a signer failover. None was wrong, missed or late.
It did not use floods, network delay or power loss. It also found that a damaged body delayed a streamed read by 2 s, and that `status` advised freeing disk space when finality had stalled. `22193bd` fixes both.

## Unseen seeds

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

## Rules to reconsider

The rules for slow links, tested peers and a single voter were each added for failing tests or scenario files, and not all were measured alone on the corpus.
The window factor has shown no clear gain. `forecast/` has a request selection and a peer estimate beside the scheduler's, and `transfers.rs` both routes events and decides which transfers open.
