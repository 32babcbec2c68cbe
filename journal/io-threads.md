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

The unbuffered API still allocates and copies each record in both directions. A receiver uses 122 to 162 ms for a block on this machine,
so the own layer gains 5 to 7% against that API and 8 to 11% against the buffered one. It stays. A rustls connection also cannot be split into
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

## Results

`benchmarks/python/measure_data_plane.py` on an idle machine with 32 cores (AMD EPYC without AVX-512), unless stated. One run of each, so
differences below 10% are noise. The new build is `cfc3602`, which also has the [long rounds](rounds.md).

| Measure | `d59cfd4` | New | Ratio | Target ratio |
|---|--:|--:|--:|--:|
| Receiver CPU at 1 Gbit/s, ms per block (no I/O thread starts) | 207 | 176 | 0.85 | 0.58 |
| Producer CPU, the same | 168 | 166 | 0.99 | 0.65 |
| Last read, the same, ms | 585 | 584 | 1.00 | |
| Last read of 8 relays on 8 cores, uncapped | 206 | 204 | 0.99 | 0.73 |
| Receiver CPU, the same | 147 | 159 | 1.08 | |
| MiB/s through one relay with 8 cores | 536 | 1,159 and 1,277 | 2.2 to 2.4 | 3.3 |
| Its CPU, ms per block | 174 | 228 and 221 | 1.3 | |
| Goodput at 1.5 times that load, % | 74 | 13 and 18 | | 90 |

**Every target is missed by these changes.** Threads add no capacity where eight relays already fill eight cores, and cost 8% there.

- **A receiver's profile is flat** (Xeon with AVX-512): AES-GCM 18%, BLAKE3 12%, other user code of the event loop 19%, with no symbol
  above 2%, the kernel's work for peers 25%, wake-ups 2%, and the API thread 19%.
- **Throughput.** In a line, each direction has one connection. Its reads are serial up to the decryption, and its writes entirely. At
  1,300 MiB/s the I/O threads use 2.6 cores and the event loop 0.65, and the body writer is saturated by tmpfs. A second stage for
  encryption was not built. A roster, whose many connections would run in parallel, was not measured at such rates.
- **Goodput.** The faster relay builds a backlog beyond its memory and the benchmark's disk cache of 1 GiB. Producers then serve from disk,
  and witnesses that were evicted before their read are fetched again. With [one priority key](priority-key.md) and the later changes
  of the scheduler it was 63%. It was 104% with a disk cache of 16 GiB, whose growth in tmpfs halved the capacity, and 101% on eight shared cores,
  where the backlog fitted in memory. A publish call that waits for the backlog would bound it, but would also let the network delay a producer.

### Wrong guesses about the throughput

Later code, MiB/s, one run each unless a range is given:

| Change | MiB/s |
|---|--:|
| None | 1,212 to 1,269 |
| A round of forecasts after every 64 chunks, which renews credit sooner (not kept) | 1,241 to 1,305 |
| That, with 32 chunks | 1,300 |
| That, and jobs of 2 MiB | 1,151 |
| That, and `TCP_NOTSENT_LOWAT` of 1 MiB | 1,265 |
| That, and no sleep between rounds | 1,217 |
| All of those with 64 chunks | 1,323 |

## The simulator

For eight relays at 1 Gbit/s, the simulator's costs predict a fall from 154 to 131 ms of CPU per block, a ratio of 0.85. The measured ratio is
0.85 too, so no cost was changed. The model still reads 256 KiB and writes 192 KiB in one call, where the daemon takes 320 and 256.

The commit "Give the simulator's hosts I/O threads" offloads jobs by the daemon's budget on hosts with more than two cores. A history with two
cores stayed identical. It was reverted, because the simulator's tests were not run on it in its final form, and it changed little.
Last node of six blocks, in ms, for `scenarios/targets/ten-gigabit-100.toml` and `ten-gigabit-240-mib.toml`:

| Hosts | 60 MiB (target 260) | 240 MiB every second (target 500) |
|---|---|---|
| 8 cores, `5852316`, one thread | 252 to 309 | 679 to 771 |
| 2 cores | 290 to 353 | |
| 4 cores, I/O threads | 263 to 337 | |
| 8 cores, I/O threads | 254 to 305 | 668 to 755 |
| The same, ten times as fast | 228 to 276 | 578 to 610 (three blocks) |

So CPU time is not what keeps these from their targets. A likely limit, which was not tested, is the socket buffer and the push credit
of the connections between regions.
