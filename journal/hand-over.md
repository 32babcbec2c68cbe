# The hand-over between a relay and its validator

Times are milliseconds per 60 MiB block, on one machine. "Idle" is a virtual machine with 32 cores (AMD EPYC) that ran nothing else.
"Busy" is one with 32 cores (Intel Xeon) and a load of 30 to 100, where only CPU times are reliable.

## Problem

The API thread took 37 for a read and 43 at the producer, a fifth of the relay's CPU time. A bare loopback socket had taken 17 in a
microbenchmark, so the guess was that HTTP wastes the other 20.

## HTTP was already near the socket

That guess was wrong. `perf` of a receiver's API thread at 1 Gbit/s (busy, 27 in all):

| Term | Time |
|---|--:|
| `writev`: the copy 6, zeroing the socket's new pages 5, TCP and the client's softirq 8 | 19 |
| Everything else: waits for chunks, the other calls of a block, the probes of pauses and stalls | 8 |

A read of a complete witness takes 13 of the relay's CPU, and as long as a bare socket on the same machine (24 to 26 elapsed, against 26).
The microbenchmark had run on faster cores, with warm caches, and had no validator making other calls.

| Change (busy, two runs each) | API thread | Last read | Outcome |
|---|--:|--:|---|
| None | 25.6, 25.6 | 576, 589 | |
| A streamed read wakes every 30, not 10 | 24.9, 24.2 | 591, 599 | Not kept |
| Writes of 1 MiB, not 256 KiB | 25.7, 23.8 | 606, 602 | Not kept |
| No scan of all peers for each batch | not resolved with 7 peers | | Kept: it held the core's lock |

`splice` or `vmsplice` would remove the copy and the zeroing. They stay ruled out: on loopback the kernel refers to the page until the client has
read it, a proxy that splices keeps it longer, and nothing tells the relay when that ends. A reused chunk buffer would deliver wrong bytes.
Fresh huge pages for each witness would be safe, but cost 4 when the host has them, 49 without, and up to 196 at a hypervisor's first touch.

## Shared buffers

| Design | Why not |
|---|---|
| The client maps the relay's pool of chunks | It would see unverified chunks, and witnesses without a header |
| One new sealed file for each witness | Its page faults cost 47 and 58 on the two sides |
| One reused file that goes to each reader in turn | An earlier reader keeps its mapping, and sees later witnesses |
| A Unix listener with a protocol of its own | A second copy of the waits, errors, limits and the token check |
| **A buffer for each client, named in an ordinary read** | Chosen |

The relay connects to the client, so it has no new listener and parses nothing new but a JSON field and a query parameter. The client's
socket has an abstract name, because the packaged relay cannot see a client's files. The price is that both need one network namespace.

The first draft named a buffer by a constant ID in a request header. Two faults showed on paper. A proxy that repeats a request could overwrite a
witness that the client still holds, so the ID became a ticket that is valid once. A proxy or cache that drops or ignores the header could pass the progress bytes
off as a witness, so the ticket moved into the URL, and the content type says which body follows.

8 relays and validators on 8 cores, uncapped (idle, three alternating runs):

| | HTTP | Shared |
|---|--:|--:|
| Receiver's API thread | 23.3, 23.0, 24.4 | 14.1, 14.9, 13.8 |
| Receiver, all threads | 147, 148, 149 | 131, 143, 126 |
| Producer, which also reads | 156, 148, 156 | 126, 140, 130 |
| A validator that only hashes | 48, 48, 47 | 40, 43, 38 |
| Last read | 210, 211, 205 | 179, 192, 184 |

That is 12% of the receiver's CPU time and of the last read, above the bar of 10%. On the busy machine the API thread fell only from 24 to 19, and the
validator from 31 to 25, because a copy between two cold buffers takes 11.5 there. Non-temporal stores took 7 to 9 in a microbenchmark. They were not
built: the reader would then hash from memory, which costs about the same 3.

At 1 Gbit/s, a later build's API thread fell from 25.7 to 16.5 and its validator from 56 to 44 (idle). That is 6% of the receiver, and 10% of both together.

It costs no latency. A buffer's first use pays for its pages, and a read of 1 KiB takes as long as through the socket.

## The publish

From the start of the call, with a Python client (busy, medians of seven publishes, two runs each):

| Variant | Signed: 8 cores | 2 cores | 1 core | Relay CPU |
|---|--:|--:|--:|--:|
| **Jobs of 1 MiB hash on other threads, reads of 256 KiB** | 39, 33 | 36, 28 | 46, 54 | 40 to 47 |
| Hashing on the API thread | 54, 57 | 55, 50 | 48, 53 | 42 to 46 |
| Reads of 1 MiB | 44, 43 | 43, 31 | 57, 70 | 46 to 55 |
| Reads of 64 KiB | 40, 39 | 32, 34 | 55, 55 | 43 to 49 |

The existing code won, and nothing was changed. Of the 28 on two cores, 26 are the upload, which is what a bare socket takes. The last hashing job adds 0.4, the check of
the disk 0.5, and the signing record's fsync 1.1. On one core the time is the sum of the CPU times: the client's `send` 15, the relay's `recv` 5, its copy to the pool 7, and BLAKE3 15.

Not built: reading from the socket straight into the pool must bypass hyper, and saves less than the 7, because the kernel's copy would then write to cold memory.
A publish through shared memory gained 7% of the last read in a prototype, which is below the bar.

## Each interface

Elapsed times. The first column has the median of three runs (idle), and the others one run of three samples (busy), before the two changes below.

| | 60 MiB | 37 KiB | 777 KiB | 19,000 KiB | 600 MiB |
|---|--:|--:|--:|--:|--:|
| **Bare socket** | 21 | 0.10 | 0.43 | 8.2 | 288 |
| Rust client, into the caller's buffer | 32 | 0.38 | 0.72 | 10.2 | 305 |
| Rust client, `read_all` | 28 | 0.39 | 0.50 | 6.0 | 235 |
| Rust client, shared buffer | 9 | 0.39 | 0.45 | 4.7 | 119 |
| Python example | 51 | 0.63 | 1.5 | 15.7 | 461 |
| `get` to a file | 45 | 3.5 | 5.0 | 14.2 | 306 |
| From disk, streamed | 76 | 0.23 | 1.1 | 18.4 | 544 |
| From disk, verified before the response | 97 | 0.28 | 1.6 | 24.2 | 801 |
| Publish until the signature | 29 | 1.5 | 1.9 | 9.0 | 242 |
| **Bare write and fsync** | 30 | 0.5 | 1.3 | 22 | 610 |
| Publish, Rust client | 60 | 3.3 | 5.6 | 31 | 926 |
| `publish` | 98 | 6.4 | 10.3 | 42 | 1,482 |

- **Reads from disk are the worst gap, and it remains.** Each batch is read, hashed and sent in turn, with two wake-ups of a thread. Batches of 8 chunks with an early read
  of the next one took 66 and 87, against 76 and 97 (idle). That early read started only after the batch was sent. One that started at once (`3401a2b`), and
  batches of 16, showed no gain on machines whose runs varied twofold. Batches of 8 stay, and were not measured alone.
- **`publish` took 11,800 page faults**, because the allocator returned each piece of the file to the kernel. It now reuses them. For 42 MiB it had taken 29 to 90 longer than
  the Rust client, and now at most 30 longer in four of five runs, and 64 in one (busy).
- `read_all`, which `Session` uses, allocated each witness anew. It now reuses the last one's memory. The old version was not timed. The Python example still allocates.

## The table against 0.4.0

Three alternating runs on the idle machine, which has no AVX-512:

| Measure | Roofline | Target | 0.4.0 | HTTP | Shared |
|---|--:|--:|--:|--:|--:|
| Receiver CPU at 1 Gbit/s and an MTU of 1,500 | 68 | ≤ 110 | 187 (181 to 187) | 181 (171 to 182) | 170 (169 to 180) |
| Producer CPU, the same | 66 | ≤ 100 | 150 (144 to 154) | 164 (152 to 166) | 148 (148 to 158) |
| CPU of a validator that only hashes, the same | 18 | | 55 (53 to 55) | 56 (54 to 57) | 44 (44 to 48) |
| Last read, the same | 544 | | 580 (574 to 583) | 583 (578 to 584) | 583 (580 to 588) |
| Last read, 8 relays on 8 cores, uncapped | 88 | ≤ 120 | 204 (202 to 210) | 205 (205 to 219) | 182 (179 to 193) |
| MiB/s through one relay with 8 cores | 7,000 | ≥ 2,000 | 500 (489 to 529) | 1,246 (1,231 to 1,304) | not run |
| Goodput at 1.5 times that load, % | 100 | ≥ 90 | 74 (67 to 76) | 63 (41 to 65) | not run |
| Idle CPU with 400 peers, per second, on a busy Intel Xeon | 0 | ≤ 20 | 32 (30 to 35) | 32 (29 to 34) | |

With HTTP at 1 Gbit/s, a receiver's 181 are the driver's 146 (155 in 0.4.0), the API thread's 26, the body writer's 4 and
2 for the samples of the host's usage. The producer's 164 are the driver's 87 (81), the API thread's 37, 32 for hashing and the disk, and the same 2.

The throughput benchmark first stored its witnesses in a tmpfs with small pages, where the body writer took 38 to 50 a block. With huge pages it takes 20, and on a disk 4.
On the busy machine, with all three relays on 8 cores, three runs gave 331 to 623 MiB/s for 0.4.0, 693 to 1,095 with HTTP, and 654 to 1,103 with shared buffers.

## Memory

| Case (busy, resident MiB of the producer and its peer) | Before | After |
|---|--:|--:|
| Two witnesses of 600 MiB, then 15 of 20 MiB | 1,301, 1,266 | 372, 292 |
| Witnesses of 1 KiB: growth per 10,000 blocks | 16, up to 131,072 blocks | 2.4 from 16,384 blocks, and none from 150,000 |

- **The pool of chunks never shrank.** It now takes slots from the oldest slab that has one, so the slabs of a peak empty, and unmaps those that exceed the cache after 5 to 10 s
  without a use. Unmapping at once would make every block of a load just above the cache pay for its page faults.
- **Each stored witness keeps its commitment in memory**, 1.6 KiB with its header and index entries, and the default disk cache holds 4 million small files. It now also limits their count.
  What still grows are the tombstones, 250 bytes each, which end at 131,072. With a memory cache of 8 MiB, the producer had 66 MiB after 17,000 blocks, 99 after 153,000, and 100 after 170,000.
- **A last chunk was never pooled**, so it came on top of a pool that already had the cache's size. Witnesses of 127 KiB reached 503 MiB after 10,000 blocks. A chunk of 32 KiB or more now takes a slot,
  and they reach 377. The worst size is now 95 KiB, with 433.
