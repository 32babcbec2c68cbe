# When a connection is broken, and what replaces it

## Problem

A node that returns is due 2 s later. Tests on real processes, in network namespaces, found six ways in which its connections were not:

| Fault | Effect | Cause |
|---|---|---|
| The sentries' host is suspended for 8 s | The private node sends nothing for 3.5 to 10 s more | Its own frames wait in TCP's backoff. The sentry's first frame ended the silence, so nothing was replaced |
| Several outages | The redial comes after up to 16 s | The silence doubled after each quick replacement, to protect slow links |
| An outage of 1.5 s on a path of 200 ms | 7 of 12 blocks are late | BBR was restarted in loss recovery. A replacement got no padding, because the first connection had used the identity's budget |
| A tunnel drops packets over 1,420 bytes without ICMP | No block and no warning | Each replacement passed the handshake, and stalled at its first chunk |
| A clone of a node runs, and the original restarts | The original is locked out | The first connection of an identity wins |
| Constant round trips of 4 ms | Two thirds of the connections leave BBR | `tcpi_rtt` includes delayed acknowledgements, which looked like a longer path |

The first two have one cause. The core saw only complete frames, and only in one direction. So it could not tell a slow link from a dead one, and the doubling and
a divisor for its own congestion guessed at that.

## The rule

A connection stalls while no byte arrives, or while TCP retransmits without an acknowledgement. Both come from `TCP_INFO`, which the driver reads when it sends, at most every
100 ms. After 2 s a target is dialed beside the old connection, and the new one wins only if the old one is still stalled. A slow link or a busy process delays the
handshake's two flights at least as long as the old connection's next segment, so no backoff is needed (`crates/peers/src/health.rs`).

Checked against Linux 6.12: `tcp_ack` resets `tcpi_retransmits`, and the timer's branch for a zero window does not raise it, so a stopped peer is not retransmitted to.
`bbr_init` clears `prior_cwnd`, the only record of the window from before a loss. `TCP_MAXSEG` limits both directions.

| Option | Result |
|---|---|
| `TCP_USER_TIMEOUT` alone | Not built. It also ends a connection whose peer has a zero window, which is how the flood cap and a stopped process look. It sees nothing behind a proxy |
| Proof of the own direction from the peer's `delay_us` | Not built. It needs no system call, but a healthy connection has gaps of 1.6 s, and the first report after a suspension echoes a frame from before it |
| `TCP_THIN_LINEAR_TIMEOUTS` | Not built. It excludes the initial slow start, to which each restart of BBR returns |
| A retransmission timeout of at most 1 s | Measured below, with the sysctl. It keeps the window, but needs Linux 6.15 at both ends, and does nothing about lost firewall state |
| **Progress from `TCP_INFO`** | Chosen |

Four changes shorten the replacement itself:

- A dial sends a new SYN every 250 ms, and one that has timed out is repeated at once. The gap between two SYNs was 1.4 s.
- After a pause of its own, a node reads for 200 ms and then counts the silence. It used to subtract the pause, so a suspended host waited 2 s more and refused replacements.
- A replaced connection is reset, because a FIN waits behind the retransmissions.
- Chunks refill the padding budgets.

### Real processes

One machine, two relays, of which only the producer dials. Ten outages of 0.7 to 7.6 s in a row; a witness of 4 KiB is published as each ends.
The worst time until the read, in seconds, and in parentheses the reads after more than 2 s. One run each.

| Fault | Round trip, ms | Before | Before, with `tcp_rto_max_ms = 1000` | Now |
|---|--:|--:|--:|--:|
| Both directions | 0 | 3.03 (1) | 0.62 | 0.22 |
| Both directions | 200 | 1.47 | 1.60 | 0.81 |
| One direction | 0 | 1.41 | 0.93 | 0.62 |
| One direction | 200 | 1.79 | 1.41 | 1.68 |
| The reader's host is suspended | 0 | 6.71 (3) | 0.87 | 1.06 |
| The reader's host is suspended | 200 | 6.67 (2) | 1.09 | 0.72 |

After four outages of 1.5 s on paths of 200 ms, 60 MiB took 0.85 to 0.95 s.

### Simulated

Four or six outages of 0.7 to 9 s in a row, in one or both directions, each ending 2 s before a block of 60 MiB. Seeds that were not used before; the worst block in ms, and the late ones:

| Network | Blocks | Before | Now |
|---|--:|--:|--:|
| Two nodes, 100 ms apart | 60 | 1,542 (18) | 983 |
| A private node and three public ones | 60 | 1,106 | 959 |
| Roster of 18, of which 10 are cut off | 32 | 1,100 | 1,096 |
| The same as a mesh | 32 | 2,157 (1) | 1,306 |
| The same with sentries | 32 | 1,486 | 1,304 |

The late blocks of the first row are the third and later replacements, without padding. The changes were not measured apart. The tests are in
`tools/simulator/tests/promises/outages.rs`, `crates/peers/tests/rules/dialing.rs` and `crates/relay/tests/node/black_holes.rs`.

## Large packets

A second connection in a row that stalls within its first 3 s, with no failed dial in between, makes the next dial use segments of 1,200 bytes. The dialer logs that, and `status` warns
while such a connection is open. With a roster of five, the first block failed, the second took 2.1 s, and the next eight under 0.1 s.

- Outages of 1.7 s that were 1.5 s apart fail no dial, and were taken for such a path in 2 of 4 runs. A stall now counts only if the loss of large packets explains it: not if the connection
  fell silent after it had received a chunk or padding, nor if it retransmitted without having sent any.
- `tcp_mtu_probing` also works, but is a setting of the host, and of the sender's.
- Small segments for every replacement would cost a fifth more packets for good, and six times as many with jumbo frames.
- A wrong guess: that a black hole shows as a stall in one direction. Padding is sent both ways.
- The first version kept the count in the connection. Behind a proxy, the acceptor hears the dialer and sees its own bytes acknowledged, so it refuses the replacement,
  and both connections end. The count was lost each time. It now belongs to the identity.

**The way back.** Such a connection used to keep its segments and its warning until it ended, also after a repair or a wrong diagnosis. Now the dialer runs the large-packet check of `doctor` in a
query session, with one such peer every 10 s, and replaces the connection if it passes (`crates/relay/src/segment_probe.rs`). In `black_holes.rs`, the warning was still there 60 s after the repair, and now ends with the next probe.

- Trying full segments on the connection itself, after a timeout, would cost a path that is still broken two stalls each time. It was not built.
- The replacement is a close and a dial, because a new connection wins only over a stalled one. A node with one peer can get one block late for it.
- If only some flows of a path drop large packets, a probe can pass and the replacement stall. So a peer is replaced at most once an hour.

## A clone

Of two inbound connections of one identity, the one from the identity's IP address wins. With a host name or NAT the first one stays, and the refused process now names
a shared identity as a possible cause. Letting the newest connection win would make the two processes displace each other for ever.

## A longer path

A restart of BBR ends in CUBIC if the round trip is over twice the kernel's minimum ([bug 230](bugs/bug-230-stale-minimum-round-trip.md)). That now also needs unsent bytes in the socket, which
a too small window causes and a delayed acknowledgement does not. The timer of 1 s is gone. On paths of 4 ms, 0 of 96 connections began a block with CUBIC.
The slowest of six blocks of 60 MiB after a step, with four processes, one run each:

| Round trip, ms | Before | Now |
|---|--:|--:|
| Mesh, 2 to 25 | 0.56 | 0.59 |
| Roster, 10 to 55 | 0.76 | 0.83 |
| Mesh, 2 to 150 | 0.86 | 0.88 |

At first the connection then stayed with CUBIC until a sample was short. On a busy machine, one delayed block was enough for 17 of 96, because delayed acknowledgements kept every later sample long.
Now each restart decides anew, unless the core reports a longer path. Three runs on a busy machine had 0 of 96, and the slowest blocks after steps of 2 to 25, 10 to 45 and 2 to 150 ms took
0.69, 0.92 and 0.96 s, against 0.72, 1.12 and 1.10.

Replacing such a connection would delete this rule too, but a queue looks the same, and each false alarm would cost a window.

## Limits

- A firewall that forgets a connection, and passes a new one at once, costs 2 s and a handshake from that moment.
- A replacement starts with a small window. Its padding takes about seven round trips, and without chunks in between, an identity's budget pays for 14 MiB.
- A connection with small segments to a peer of 0.4.0 keeps them, and its warning, until it ends.
- If only a node of 0.4.0 can dial, it keeps its own rules.
