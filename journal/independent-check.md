# Independent check of the new core

A language model that wrote none of the code ran this check on `66a1243`, and again after the fixes on `9d71f9d`.

## What was run

A black-box harness, which shares no code with the testnet, recorded the API calls of 12 relay processes on one machine with 32 cores.
Witnesses had 2 to 4 MiB. Each of 11 scenarios ran with a roster and with a mesh of degree 4: crashes, pauses, empty, old and damaged disks,
lagging schedules, stalled finality, reorgs, roster and address changes, signer failover, rolling restarts and observers. The record was checked for:

- P1: only published bytes, one witness per node and block, no second signature, no read before the header;
- P2: no honest peer blamed;
- P3: every read completes, within 1.5 s where due;
- P4: confirmed witnesses stay readable.

| On `9d71f9d` | Result |
|---|---|
| 22 runs: 1,347 blocks, 15,709 reads, 82,201 calls | 20 pass; 2 fail, see below |
| 13,772 due reads, load average 71 to 156 | 20 late; the others within 0.73 s |
| Data directories and signing records of `d7c1c22` | Open whole |
| Its curl, Python and Rust examples | Pass |
| 23 reproductions of its faults | 19 pass, the rollback with `finality reset`; 3 ran only on `66a1243`, and passed; the healed link is below |
| 9 fuzz targets, 20 s each | Pass |

## Found on `66a1243`

| Fault | Fix |
|---|---|
| A restored producer caught up under a short schedule, got the next turn, and signed and served a second witness | `cea131e` |
| Two restored nodes confirmed each other above their peers' schedules | `cea131e` |
| Late chunks of a healed link exhausted an honest peer's wasted budget. With no other peer running, a block was undelivered after 90 s | `34b76c2`: 2 stalls in 22 heals before, none in 36 after |
| The fuzz targets `database` and `body_file` failed within seconds | `52b59b6` |

## Found on `9d71f9d`

Both are [fixed](commitment-store.md#lagging-peers-and-dead-peers). The check was [repeated](#repeated-on-c68d9d4-and-eda3709) afterwards.

- **A producer that loses its disk and its signing record could still sign and serve a second witness** if every peer that knows the
  block is stopped. P1's condition excludes this. It happened with 3 restored, 5 lagging and 4 stopped nodes, and with a roster also
  with 1 restored, 9 lagging and 2 paused nodes. By reading, `has_all_replies` compared the number of replies from any roster node with
  the number of the node's own neighbors. So "all peers have replied" could hold while a neighbor is down.
- With 2 of 12 mesh nodes down since the start, a turn that extends the schedule without lead time delayed its first block to 2.7 s.
  Those two blocks are the 20 late reads.

## Not covered on `9d71f9d`

P5 and hostile peers, sentries, several hosts, network delay, power loss, memory limits, unseen corpus seeds, and commits after `9d71f9d`.

## Repeated on `c68d9d4` and `eda3709`

Another language model that wrote none of the code extended the harness. It ran 12 relays on 6 cores of a busy machine (load average 5 to 58),
with a roster and with a mesh of degree 4, each also with private producers behind sentries. Witnesses had 10 KiB to 60 MiB. In five mesh runs,
a TCP proxy added 2 to 80 ms each way.

45 runs (5 on `eda3709`) had 1,021 blocks, 12,026 reads and 68,264 calls: **no wrong bytes, second signature, lost witness, stall or penalty.**

| Case | Runs | Result |
|---|---|---|
| A producer loses its disk and signing record; peers that know the block are stopped, and the others lag | 17 | The second publish gets 503 or 409. `c761e7c` signs it |
| Two dead nodes, turns without lead time | 4 | Within 0.59 s. `c761e7c`: 3.36 s |
| Pauses, kills, empty and old disks, and returns in mid-block; with the proxy, cut and slow links | 7 | One late block, see below |
| Damaged disks, and a kill of all nodes | 2 | Confirmed witnesses stay readable |
| 36 reorgs in a mesh, after the first block's header | 3 | Within 0.64 s |
| 10 downloads stall without their producer while newer blocks arrive | 5 | Complete within 2.3 s of its return |
| 11 observers at 5 addresses share 4 slots | 1 | Equal shares; the fifth address waits for the 60 s |
| Repeated restarts of a producer with an empty disk | 3 | Late blocks, see below |
| CPU time per relay and 60 MiB block, mesh of 10 | 3 | 144, 141 and 122 ms. `c761e7c`, alternately: 125, 123 and 117 ms |

Of 10,653 due reads, 63 were late. In runs without a late read, the slowest took 0.99 s.

- 47 followed the restart of a roster producer that was killed while publishing and lost its data directory. It published again at once, while
  it fetched its earlier witnesses. That block, which P3 does not cover, twice took 2.6 and 3.2 s. Three following blocks took up to 1.8 s at a load
  average of 35. `c761e7c` has the same delay, up to 3.8 s. The cause is unknown.
- 16 took up to 1.62 s while two or three networks shared the 6 cores.

Two sentries that resumed after a pause answered `pruned`, with `retryable: false`, for a height that their trusted private peers had finalized.
They served that witness 0.3 s later: any body at a final height is `pruned` until it is complete.

Not covered: P5 and hostile peers, several hosts, packet loss, limited downlinks and power loss. Reply priorities and rate limits were checked only by delivery.

**Repeated on `44787d6`:** 12 runs with witnesses up to 1 MiB had 385 blocks and 4,618 reads: no wrong bytes, second signature, lost witness or penalty.
They covered lost signing records, empty and damaged disks and dead nodes (roster and mesh), and roster changes, but not reorgs, stalled downloads, sentries or observer slots.
A producer without its disk and signing record restarted with a `roster_file` that omits it, or got its first roster from the API. In all 8 restarts
the second publish got 503 or 409, and later blocks arrived; `eda3709` signed in 4 of 4. 19 reads were late, up to 2.4 s, at a producer restart or a join,
while 11 networks shared 6 cores. A new observer answered `pruned` for 36 of the last 40 blocks, probably because they were final.
