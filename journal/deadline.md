# Late blocks in the random sweep

All figures are simulated. A "late block" is a violation of P3 in one block of one scenario.

## The problem

The sweep counted missed deadlines without failing: 204 of 28,644 blocks. To see why, I took the 166 late
blocks of the first seeds from 100000 and read the traces of about 40 such cases.

| Scenario | Late blocks |
|---|---|
| `congestion_control = "cubic"` with packet loss | 86 |
| `"cubic"` without loss, where the window decays between blocks | 32 |
| A node throttled to 10 Mbit/s | 22 |
| Other, nearly all in small fixed meshes | 26 |

86% were in fixed meshes. The sweep has few throttled nodes, so I tuned that case on three stress sets: the
sweep's networks with default congestion control, no other fault, and 5 to 20% of the nodes at 10 or 30 Mbit/s
(witnesses up to 4 MiB), at 0.5 Mbit/s (up to 200 KiB), or at 100 Mbit/s (up to 14 MiB).

The figures within one section come from one build. Other parts of the protocol changed between sections.

## Padding in front of live chunks

A new mesh connection was asked for 6 MiB of padding at once. On a lossy path that takes many seconds, and
keeps 200 KB in the socket. In seed 100616 the announcement of a 1 KiB witness took 1.4 s over one hop.

The receiver now requests padding in steps that double, and stops after a step of more than three round trips.
On 103 scenarios that had been late, this left 79 late. (Any change does some of that, because a case near
the deadline is noise.) Starting the first 96 KiB before the round trip is confirmed finishes the warm-up
earlier: 64 late blocks became 48 in the meshes of the 10 Mbit/s set.

- A mistake: the token bucket allows one charge into debt, so the old code had paid for two warm-ups, and
  small steps paid for one. The burst is now two warm-ups.
- Three warm-ups failed the test of P5: 16.9 MB in the first minute from a peer that keeps reconnecting.

## A cut stripe tree

Behind a node that serves nothing, each hop of the detour waited 400 ms for its parent and then spent a round
trip on a request (seed 106106). A slow download with at most 64 missing chunks now parks requests at other
peers, ahead of their offers.

| Meshes with BBR, 1,544 blocks | Late | Download ratio without faults |
|---|---|---|
| No hedging | 16 | 1.033 |
| At all peers, from 250 ms after the announcement | 5 | 1.063 |
| From 400 ms | 7 | 1.041 |

I chose 300 ms. From 150 ms, all meshes downloaded 1.126 instead of 1.066, for 56 late blocks instead of 58.
Asking all peers at once sent a 10 Mbit/s node five copies (seed 403258). Rounds of two peers gave 45 late
blocks of 4,334 and a ratio of 1.025, against 49 and 1.034. Splitting the offered chunks evenly among the
peers was worse: 52 against 47.

## Repair in a small cell

Repair waits for the lag that most members report. In a cell of five, that was the ever-growing queue of one
member without a disk, so nothing was requested until the block was no longer live (seed 205318). Withholders
could also each cost a timeout in turn (209487). Members now hedge too, with offered chunks only. On 50 managed
scenarios that had been late, 49 late blocks became 29; on 3,472 other blocks, 9 became 5 to 7.

## Slow links

Thirty members push independently, so their sockets hold many seconds of a 10 Mbit/s link. Heartbeats waited
behind the chunks, connections were replaced, repair repeated what was queued, and a duty occupied the uplink for
1.7 s. With blocks of 3 MiB and 256 KiB in turns, the node fell 13 to 30 s behind. It now unsubscribes and pulls
within one window, and the test of that case requires 4 s for the large blocks and 1 s for the small ones.

| 10 and 30 Mbit/s set | Cells, 1,647 blocks | Meshes, 1,343 blocks |
|---|---|---|
| Pushes | 111 late | 129 late; 160 with hedging |
| Unsubscribe after 150 ms of queueing | 46 | 90 |
| After 80 ms | 37 | |
| Wait for the acknowledged end of pushes; no requests or duties once the link looks slow | 32 | 61 |

- No gain: preferring the server that is already answering (32 against 30), and replacing a silent connection
  after 1.2 or 1.5 s instead of 0.5 s (37 against 34 of 6,622 sweep blocks, and the same in the stress sets).
- Resetting the pacer to its lowest rate changed nothing in the sets. A private producer behind two slow sentries
  (seed 106263) went from 11 s to 3.5 s in the same step, which is still late.
- At 0.5 Mbit/s a request expired while its chunk was arriving. Not expiring while the link has a queue and has
  completed nothing: 137 late blocks of 2,027 became 117.
- Heartbeats alone fill such a link, so an unsubscribed member gets and sends one every 400 ms.
- False detection is the cost. Connections in slow start look like a slow link, and are now ignored. Thirty
  parallel pushes at 100 Mbit/s complete nothing for 170 ms, so the mode begins and must end again: that set has 37
  late blocks of 1,015 with the mode, and 32 without. Requiring five sixths of the peers to show the queue,
  instead of two thirds, raised the late blocks of the meshes from 30 to 41.
- If most peers had unsubscribed, the producer's relay kept giving duties to the rest and offered nothing for a
  second (seed 282). It now offers a small witness at once.

## A connection that works in one direction

After an outbound partition of a sentry, its private node heard it again, while the private node's own frames
waited 6 s for a retransmission timeout (seed 208973). Only the private node can dial, and it saw no silence. A
heartbeat now reports a long silence in `queue_delay_us`, and its receiver dials.

## Eviction before the header

With a 16 MiB cache and no disk cache, old bodies that readers had fetched again displaced a body that was
waiting for its header (seed 408120). That body is now evicted last, and not for a second fetch of another
body. Catch-up is exempt: a validator that is behind has no header for any live block, and would starve. A body that
is fetched only for a peer is not written to disk, where it had done the same.

## Result

Two runs of `witness-testnet sweep --count 10000 --deadline`, on seeds that I had not used. Neither had any other
violation. The checker has fewer exemptions than it had for the 204 of 28,644 at the top.

| `--seed` | Commit | Late blocks | With forced CUBIC | Others | Failed scenarios |
|---|---|---|---|---|---|
| 700000 | 047afbb | 145 of 28,747 | 130 of 7,153 | 15 of 21,594 | 81 |
| 710000 | 2b85260 | 157 of 29,103 | 123 of 7,353 | 34 of 21,750 | 90 |

At 047afbb, the worst block of `scenarios/hard/catch-up-and-readers.toml` takes 1,097 ms. In
`beyond-twenty-percent.toml` the block in flight when the pause ends takes 1,373 ms, the next
one 1,230 ms at the 499 due nodes, and all later ones at most 875 ms at all nodes.

## What is still late

- **CUBIC on a long path.** At 0.1% loss one connection carries about 56 KB per round trip, so 3.5 MiB need 6 s over
  93 ms (seed 106184, a line). With the kernel's default window decay, 64 KiB need three round trips. The promise
  covers these cases. A fix needs several connections per peer, or constant padding; I tried neither. The default
  is BBR on such paths.
- **Links at or below 10 Mbit/s** whose lower bound is above about 1.2 s, or that have just become slow.
- **Rings and lines** whose path crosses several oceans, with a lower bound near 1 s, once a loss or a cut adds a
  few round trips.
- **A producer that restarted a second earlier.** Over 227 ms its connections open after 0.7 s, and slow start needs
  seven more round trips for 1 MiB (seed 407319).

So lateness does not fail the sweep by default. CI runs its 300 seeds with `--deadline`.
