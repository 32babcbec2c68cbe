# The network report

Figures are from one machine (Intel Xeon, 8 cores for the run, other load on the rest).

## Problem

Each operator saw only its own relay. A slowed producer's blocks took 5 to 12 s, its own timeline said 1 ms, and no page showed whether two thirds had met the deadline.

## How the members are asked

| Option | Result |
|---|---|
| Flood a request over the existing connections, and collect the replies along a tree | Not built. It needs no handshake, but 1,000 replies of about 1 KiB cross the event loops and budgets of other nodes, one faulty forwarder hides a subtree, and "unreachable" cannot be told from "not forwarded". No round trip measures a distant member's clock |
| Dial each member as an ordinary peer, with an extension bit | Not built. A node keeps one connection per identity, so the reporter's neighbors need a second path. Every other member would treat it as a new neighbor, start catch-up and send padding. 0.4.0 would do so whatever a later release decides |
| **A query session, negotiated by a second ALPN name** | It never reaches the core, so it changes no topology, budget or simulated history |

For a member that runs 0.4.0, there were three ways to offer the new name:

- Alone. The handshake ends with an alert before the member has proved its identity, so any TLS server would look like an old release.
- With the mismatch name, followed by the usual exchange of hellos. The member logs a false warning about another protocol version.
- With the mismatch name, reading its hello and closing without one. The member is authenticated, and sees only an I/O error at debug level. This was chosen, and `tests/test_upgrade.py` checks it against 0.4.0.

The listener speaks first. That costs a round trip, but a refusal then needs no read of a request, and the timed exchange contains no handshake.

## What one liar can do

- **The reporter names the blocks.** If members listed their own, one could invent a block that all others lack.
- **The start of a block is an order statistic.** The earliest claim would let one member make everybody late. The publisher's claim is no better, because no summary proves who has published.
  So the earliest claim, and one more for each 100 members, is ignored.
- That hides a real fault: a producer that is cut off for 3 s announces late, and every member then looks fast. Its earlier time is therefore shown as a finding under its own name.
  The first version did so only for a publisher, which missed a private producer's sentry.
- **The uncertainty is an order statistic too.** A member can delay its reply, and so choose its own bound. The 2/3 time takes the same rank of the lower and of the upper bounds.
- Causes travel as text, so that a later release can add one. All text of a member is cut to 32 characters of a small alphabet when the report is built, which covers the terminal, the JSON and the page.

A member that does not answer counts as infinite. With one member down, *last* is then always infinite, so the report also has the slowest holder.

## The producer's own timeline

Recipients already offer everything that they hold to the origin, until shortly after their majority is complete. The timeline records the first complete offer of each. No frame was added.
For a private producer at 40 Mbit/s it showed 8,861 ms, and the report's last member 8,859 ms. The guess was that with regions it is a lower bound, because recipients are near. The simulator refuted that,
since an offer waits for its interval and travels back. In `scenarios/failures/busiest-restart.toml`:

| Block | Recipients that reported | The last of them, ms | The last due relay held it, ms |
|--:|--:|--:|--:|
| 1 | 48 of 48 | 878 | 830 |
| 2 | 43 of 71 | 1,209 | 964 |
| 3 | 48 of 48 | 1,038 | 1,006 |

## Measurements

[Performance](../docs/performance.md#network-report) has the times. They are the sum of three waits: 1.5 s for the newest block's deadline, 2 s to start 1,000 queries, and the timeout of 4 s.
A query costs the reporter 0.8 ms of CPU time. The guess had been 0.3, for the handshake alone.

The first attempt ran 800 relays with the whole roster on 16 shared cores. They had opened 37,000 connections and were not all ready after 100 s, at a load of 890. The benchmark's members now form a tree,
which does not change what a query costs.

To see whether a report delays a block, the reporter got two cores and a directly connected producer of 60 MiB witnesses, without a rate cap. Every second block was published 0.5 s into a report on 1,000 members.
The download times fell throughout the run:

| Block | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Without a report, ms | 446 | | 240 | | 149 | | 128 | | 115 | | 110 | | 95 | |
| During one, ms | | 315 | | 198 | | 135 | | 118 | | 124 | | 115 | | 94 |

A block during a report took at most 13 ms more than the mean of its two neighbors. Not measured: a reporter with one core, and paths with real delays.
