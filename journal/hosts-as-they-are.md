# Logs, names, signals and clocks

All figures are from one machine with real processes, on loopback.

## A full log pipe

Every thread of `d7c1c22` wrote to standard error itself, so an unread pipe stopped the event loop, and SIGTERM had no effect.

- `O_NONBLOCK` on the descriptor changes it for the parent too, and does nothing for a file on a slow disk.
- `tracing-appender` is the usual answer. The relay also needs a flush with a timeout from a panic hook, and a count of
  failed writes, which is as much code as the queue itself.
- Chosen: a bounded channel and one thread. The last error and panic messages take the same way, because a direct write
  would keep a failed node from exiting. With a full pipe, SIGTERM now ends the process in 0.52 s.

Wrong guess: the reproduction still stopped at height 545 after the fix, which looked like a second blocking write. With
the log in a file it stopped at 572, and `d7c1c22` at 566: the core of that time did not forward 100 blocks a second
through a node without headers for longer than that.

## Name resolution

All lookups shared 16 slots, and one that times out holds its slot for 10 s.

| Option | Result |
|---|---|
| More slots | A fifth of the roster is 200 names, and each dial started another lookup. |
| An async resolver (`hickory-resolver`) | No threads, but it bypasses `nsswitch.conf`. Not built. |
| **One lookup per name at a time, each on its own thread, and a cache** | Chosen. Threads are bounded by the names, and only an outage makes them many. |

With 16 unresponsive names a healthy peer reconnected in 0.05 to 0.13 s (five restarts); before, not within 25 s.
The roster's names are resolved ahead, so a producer's dials wait for no lookup. Addresses are kept when a lookup fails,
because the handshake checks the identity.

Racing only the TCP connects of a name's addresses, as RFC 8305 does, is not enough: a stale cloud address often belongs to
another server that accepts. Whole handshakes race instead, 250 ms apart, and the winner goes first next time.

## Warnings or errors in `config check`

A world-readable key, `0.0.0.0` as a peer and an absurd `uplink_mbit` are warnings, and `--strict` makes them fail. As errors
they would stop running nodes at an upgrade: secret mounts are often mode 0644. In a roster the same mistakes mislead every
other node, so there they are errors.

## SIGHUP

It reloads what has one owner and no state: the log filter, the token, and the roster, through the code of `PUT /v1/roster`.
`peers` and `private_peers` are part of the core's configuration, so the log says that they need a restart.

## The wall clock

The core's clock is monotonic, so only displayed times were wrong after a step. A timeline is now shifted by the present
offset when it is read. Stamping each step with the wall clock would have corrupted the durations across a step.
