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

Both are [fixed](commitment-store.md#lagging-peers-and-dead-peers). This check was not repeated afterwards.

- **A producer that loses its disk and its signing record could still sign and serve a second witness** if every peer that knows the
  block is stopped. P1's condition excludes this. It happened with 3 restored, 5 lagging and 4 stopped nodes, and with a roster also
  with 1 restored, 9 lagging and 2 paused nodes. By reading, `has_all_replies` compared the number of replies from any roster node with
  the number of the node's own neighbors. So "all peers have replied" could hold while a neighbor is down.
- With 2 of 12 mesh nodes down since the start, a turn that extends the schedule without lead time delayed its first block to 2.7 s.
  Those two blocks are the 20 late reads.

## Not covered

P5 and hostile peers, sentries, several hosts, network delay, power loss, memory limits, unseen corpus seeds, and commits after `9d71f9d`.
