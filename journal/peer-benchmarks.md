# Tuning the peers

## Problem

A comparison with libtorrent or gossipsub at its defaults would say little: neither is configured for 60 MiB every
2 s. Each was tuned for the time until the last node holds a block.

## Method, and how far to trust it

Every figure here is from **one machine** (AMD EPYC, 32 cores) with `benchmarks/emulate`: three regions, round trips of
16 to 220 ms, MTU 60,000. The kernel had no `netem`, so delays come from a TUN router. A cell is the median and range, in
ms, of the last node's latency over the blocks after the first (three, or two where noted), from **one run**.

Other jobs shared the machine and often saturated it. The same gossipsub configuration gave 1,345 and 1,617 in two
runs, and nothing usable in others. Differences below about 25% are therefore noise. The sweeps select candidates; they do
not rank the close ones. About 40 runs were discarded because the machine was overloaded or setup overran the start
time. In most of them some block never arrived.

## Gossipsub (libp2p 0.57, libp2p-gossipsub 0.50)

Fixed choices: no signatures; the message ID is the chunk's position, so no duplicate is hashed; mimalloc; queue
timeouts of 10 s, because the default of 1 s drops forwarded chunks; the IHAVE limits lifted.

### Mesh shape

33 nodes, scaled to 15 MiB and 250 Mbit/s; the producer dialed all nodes. The base is 64 topics, D = 3 (2 to 4), IHAVE to 2 peers
per topic every 100 ms, mplex, TLS, 4 MiB socket buffers, and a producer that sends each chunk once at 90% of its link.

| Change from the base | Last node | Download ratio |
|---|---|---|
| near the library's defaults: 1 topic, D = 6, 1 s heartbeat, yamux, Noise, default sockets, 6 copies from the producer | 5706 (4929 to never) | 3.99 |
| none | 1829 (1818 to 1852) | 2.25 |
| 1 topic | 3019 (2805 to 3038) | 1.92 |
| no IHAVE | never | 1.25 |
| no IDONTWANT | 1843 (1834 to 1899) | 2.38 |
| yamux | 1469 (1467 to 1650) | 2.21 |
| D = 4 (3 to 6) | 2014 (1981 to 2151) | 2.93 |
| **D = 2 (2 to 3)** | 1339 (1319 to 1442) | 1.80 |
| D = 2, messages offered for 6 heartbeats instead of 3, yamux | 1432 (1376 to 1676) | 1.75 |
| D = 2, 6 heartbeats, 128 KiB socket buffers | 1777 (1707 to 1859) | 1.70 |
| D = 2, yamux, IHAVE to 1 peer for 10 heartbeats | 1826 (1514 to 1945) | 1.58 |
| D = 1 (1 to 2), 50 ms heartbeat | 1450 (1361 to 1465) | 1.34 |
| **pull**: D = 0, 25 ms heartbeat, messages offered for 12 | 1347 (1325 to 1396) | 1.00 |
| pull, IHAVE to 1 peer for 24 heartbeats | 1557 (1527 to 1617) | 1.00 |
| pull, IHAVE to 4 peers | 1820 (1718 to 1909) | 1.00 |
| pull, 16 topics | 1644 (1604 to 1708) | 1.00 |
| pull, 50 ms heartbeat | 1711 (1620 to 1892) | 1.00 |
| pull, 6 dials per node instead of 16 | 1631 (1583 to 1746) | 1.00 |
| pull, yamux | 1680 (1585 to 1706) | 1.00 |

Duplicates are the cost, and IDONTWANT removes few of them, probably because a 64 KiB message has left before the cancel crosses even a
16 ms path. What helps is a mesh so sparse that it needs IHAVE to be connected, and many topics, so that each chunk takes
another route. It was a surprise that no mesh at all does as well.

### Transport

17 nodes, 60 MiB, `SLOWDOWN=3`, latencies divided by 3. The rows marked * ran while the machine was busiest.

| Change | D = 2 | Pull |
|---|---|---|
| none (the producer dials all 16) | 2183 (1797 to 2305)* | 1617 (1364 to 1653), 1345 (1320 to 1363) |
| the producer dials the nearest 8 | 1269 (1267 to 1354) | 1559 (1538 to 1576) |
| yamux | 1547 (1399 to 1574); first block 2364 | 1709 (1592 to 1749); first block 3330 |
| send queues of 32 messages instead of 5,000 | 1451 (1392 to 1507) | |
| no IDONTWANT | 1436 (1341 to 1515) | |
| autotuned socket buffers | 1445 (1424 to 2207); first block 3850 | never* |
| Noise | | 1837 (1768 to 2443)* |
| 128 KiB messages | | 1989 (1839 to 2958)* |
| BBR instead of CUBIC | | 2939 (2122 to 3193)* |

In the first two rows, first blocks took 1,491 to 1,929. The
plan was to tune yamux's window, but libp2p-yamux 0.48 has no setting for it, so the flag selects mplex instead.

The default is D = 2 with mplex. Pull is the second candidate; it moves fewer bytes, which should count on 2 cores.

## libtorrent

Fixed choices: the `high_performance_seed` preset, no encryption, no uTP, no choking limit, storage in memory, no hashing
at the producer. Congestion control was the system's BBR: libtorrent has no setting, and the kernel refused to make CUBIC
a namespace's default. 17 nodes, 60 MiB every 3 s.

| Version | Producer's peers | Other changes | Last node |
|---|---|---|---|
| 2.1.1 | 16 | | 6843 (4665 to never) |
| 2.1.1 | 8 random | | 4123 (3094 to 4831) |
| 2.1.1 | 8 random | 256 KiB pieces instead of 64 | 4335 (3986 to 4829) |
| 2.1.1 | 8 random | a torrent per block | 2756 (2567 to 2883) |
| 2.1.1 | 4 random | | 2944 (2817 to 3878) |
| 2.0.15 | 8 random | | 3748 (3010 to 4349) |
| 2.0.15 | nearest 8 | | 3480 (3259 to 3869) |
| 2.0.15 | nearest 4 | | 2809 (2543 to 2963) |
| 2.0.15 | nearest 2 | | 2877 (2731 to 3092) |
| 2.0.15 | nearest 1 | | 6425 (5965 to never) |
| 2.0.15 | nearest 2 | 256 KiB pieces | 3007 (2983 to 3193) |
| 2.0.15 | nearest 2 | `request_queue_time` 10 s instead of 3 | 2806 (2708 to 2967) |
| 2.0.15 | nearest 4 | a torrent per block | 2973 (2940 to 3015) |
| 2.0.15 | nearest 8 | the producer accepts 64 requests per peer | 2632 (2289 to 3086) |
| **2.0.15** | **nearest 4** | **the producer accepts 128 requests per peer** | 2373 (2145 to 2581), 2509 (2326 to 2612) |
| 2.0.15 | nearest 4 | the same, every 2 s | 2162 (2008 to 2413) |

- One torrent for all blocks was expected to win, because request queues stay deep. At first it lost, and got worse with
  more peers at the producer. The likely cause is that those peers all request the same new pieces. Few peers and a short
  request queue at the producer remove the effect.
- 2.0.15 is pinned: the producer used 544 ms of CPU per block, against 2,035 ms with 2.1.1.
- With 8 random peers, none of these beat the 4123 above: `strict_end_game_mode` off, `request_queue_time` 1 or 10,
  `max_out_request_queue` 128, lower send watermarks, autotuned buffers. `whole_pieces_threshold` 0 was level. With 9 nodes
  (two blocks), `suggest_mode` gave 2420 and a complete allowed-fast set 3213, against 2288.
- **The table was measured with a defect in the harness.** Two nodes could dial each other at once, and libtorrent then
  closed both connections as duplicates: in one 9-node run the receivers had 3 to 8 peers instead of 7 or 8. Now only one side
  dials, and the report has `peer_count`. The sweep has not been repeated since. With the fix, the defaults gave
  2007 (1849 to 2197) on 9 nodes at one block every 2 s, and 2,986 for the first block.

## Whole body

A fan-out of 3 is the smallest that reaches 800 nodes in six hops (363 nodes within five, 1,092 within six). With 9 nodes
and a block every 2 s (two blocks), one connection per child gave 6428 (6183 to 6674) and a growing backlog: its socket
buffer cannot fill a 220 ms path. Four connections gave 3946 (3792 to 4099) and are the default. Eight gave 4912
(3652 to 6173) on a saturated machine.
