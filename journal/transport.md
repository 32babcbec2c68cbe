# The transport

## Problem

A node keeps about 50 connections and moves 60 MiB through them in each direction, in half a second, on
2 cores. A new connection is often dialed for a repair, over a path with an RTT of up to 230 ms. Control
frames decide what is sent next, so they must not wait behind chunks. And the handshake runs before the
peer has an identity that a budget could be charged to.

## Handshake

Round trips are counted from the protocols, not measured.

| Option | Until the dialer can send | Result |
|---|---|---|
| TLS, then a hello frame each way | 3 RTT | 230 ms more on the longest path |
| **The hello as the ALPN name** | 2 RTT | Chosen |

ALPN alone reports a mismatch as the alert `no_application_protocol`, which names neither the chain nor
the peer. So both sides also offer a second name that means "mismatch". If that one is negotiated they
exchange their hellos for the log, with authenticated identities, and close.

Identities are raw public keys (RFC 7250), so no certificate is generated or parsed. Resumption is off: in
TLS 1.3 it saves no round trip without early data, and a resumed session would skip the signature check.

## Limits on handshakes

Refusing a new handshake at the concurrency limit lets idle sockets lock out every honest peer at the same
address for the 5 s of the timeout. Ending the oldest does not, because an honest handshake is short.
Allowances grow with the number of roster nodes at an address, so 1,000 nodes can share 127.0.0.1.

The first rate limit, 64 handshakes in every second from one address, was derived from CPU cost. That was
the wrong quantity. A banned peer that redialed at that rate made the node read 356 KiB/s in handshakes
alone, against a cap of 64 KiB/s. A peer that sent most of a frame and closed was charged nothing at all
(229 KiB/s). With a token bucket, and with unfinished frames charged as useless, the two are 24 and 32 KiB/s
(one machine, loopback, bytes counted with `strace`).

## One event loop

| Option | Why not, or why |
|---|---|
| An async task per connection, and channels to a task that owns the core | Not built. Each chunk would cross two channels, and on two threads it would change cores between decryption, hashing and encryption. |
| **One thread with `mio` that owns all peer sockets** | Chosen. It needs 76 to 102 ms per 60 MiB block (`daemon-cpu.md`), a fifth of the time that the block takes at 1 Gbit/s. |

Handshakes stay on the async runtime, where timeouts and name resolution are simple. The socket and its
TLS state move to the loop afterwards.

rustls reads 4 KiB at a time from its source, which would be 16 system calls per chunk. The loop reads up
to 256 KiB itself and feeds rustls from memory.

A round reads every ready socket, runs the core, and then writes each socket once. Under load rounds get
longer and batches larger, with no timer: a node was scheduled 160 to 940 times for a block of 960 chunks.

## Priority of control frames

A frame cannot be overtaken once it is encrypted. So frames wait unencrypted in two classes, and are
encrypted only when the socket has taken everything earlier: three chunks at a time, or one after a refused
write. With `TCP_NOTSENT_LOWAT` at 128 KiB, a control frame on a congested connection waits for a few
chunks and not for the 4 MiB of the socket buffer.

## Congestion control: a wrong assumption

The first version selected CUBIC or BBR after the handshake, when the RTT is known. The profile of a
loopback run still had about 10% of all samples in arming and running TCP's pacing timer. The machine's default was
BBR, and a socket that starts with BBR keeps pacing after it is switched. Sockets now start with CUBIC and
long paths switch to BBR. `daemon-cpu.md` has the gain.

The RTT comes from `TCP_INFO`, not from a timer around the handshake, which on a busy machine would measure
the scheduler.

## Cold paths at an MTU of 1,500

An MTU of 60,000 hides slow start, so `scenarios/hosts/cold-paths.toml` ran on 25 virtual machines (2 AMD EPYC
cores, tunneled traffic) at 1,500, with 100 Mbit/s and 6 MiB. The floor is 613 ms. Milliseconds to the last node:

| Run | First block | Median of 18 | First block after a rotation | Failovers |
|---|---|---|---|---|
| Relay | 1,063 | 864 | 821 to 1,034 | 871, 798 |
| Relay | 945 | 848 | 809 to 923 | 847, 799 |
| Relay, `tcp_slow_start_after_idle=1` | 1,061 | 868 | 834 to 1,044 | 917, 818 |
| Fixed trees with CUBIC, one producer, two runs | 1,769 and 1,754 | 814 and 832 (10 and 6 blocks) | | |

Nothing needed a fix. The scaled-down run is easier than the real case in one way: padding was sized for 1 Gbit/s,
so it opened windows ten times wider than these links need.

The first plan was 17 nodes (9, 4 and 4). Regions that small are merged into one cell across oceans, and the
simulator gave 1,223 to 1,828 ms for it, which would have measured the plan and not the transport.
