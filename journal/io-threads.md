# I/O threads and the record layer

## Problem

One thread read, decrypted, hashed, ran the core, encrypted and wrote. A relay forwarded at most 600 MiB/s on any number of cores,
and it hashed under the core's lock. But most hosts have two cores, where any hand-over between threads is a pure cost.

## The record layer, measured alone

The own record layer had been built without a measurement of its own. It was to be deleted unless it gained 5%.
One machine (Xeon with AVX-512), ms per 60 MiB that is in no processor cache, median (range) of five alternating runs:

| Layer | Encrypt | Decrypt | Sum |
|---|---|---|---|
| **Own** | 11.0 (10.4 to 11.2) | 10.0 (9.5 to 10.7) | 21.0 |
| rustls 0.23, unbuffered | 14.6 (13.1 to 15.0) | 15.2 (13.4 to 15.7) | 29.8 |
| rustls 0.23, buffered | 15.7 (13.9 to 16.7) | 18.8 (16.6 to 19.9) | 34.5 |

The unbuffered API still allocates and copies each record in both directions. A receiver uses about 125 ms for a block on this machine,
so the own layer gains 7% against that API and 11% against the buffered one. It stays. A rustls connection also cannot be split into
two halves for two threads.

`KernelConnection` would replace the 25 lines that derive updated keys, and the `KeyLog`. It was not adopted: only an unbuffered
connection converts into one, which `tokio-rustls` does not drive, so the project would own the handshake's loop instead.
Both halves would also share it behind a lock.

## Decision

A connection lends its reading half and its writing half to one job each. The event loop runs a job itself, or gives it to a pool.
The job and the handling of its result are the same code in both cases.

- **By load, not only by cores.** A token bucket lets the event loop move 400 MiB/s itself, reads and writes together. A host with
  many cores and 1 Gbit/s therefore pays for no hand-over, and starts no thread. A configured `network.io_threads` offloads every
  job, which is how the tests reach that path.
- **Hashing needs no commitment.** A job computes a chunk's chaining value, which is bound to its index and buffer.
  `verify_chunk` remains the only constructor of a verified chunk, and climbs the path under the lock. The core did not change.
- **The next read overlaps with the hashing.** A read job returns the reading half before it hashes, so one connection can use three
  threads. The results are put back in order before the core sees them.
- **Reading ahead is earned.** Beyond one read of 320 KiB, a peer may have only as much uncharged as its useful chunks have earned and
  its unused wasted budget covers. A flooder has nothing, so none of its bytes is hashed before its credit is checked, and P5's sum holds.
- **Backpressure.** Behind a running write, as many bytes may wait as the socket has taken since it was last full, from one chunk to
  1 MiB. Then the core gets `SendBlocked`. With 64 jobs pending, the event loop runs further ones itself.

| Not built | Why |
|---|---|
| Each thread with its own `epoll` and connections, and the core behind a lock | One connection could use only one core, and the core's state would move between caches |
| A parallel loop over the ready connections in each round | Every round would wait for its slowest thread, which on a busy host may have no core |
| `SO_RCVLOWAT` | In a round the event loop does not watch its sockets, so a partial frame wakes nobody. Setting it costs a system call for each read |
