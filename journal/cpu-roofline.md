# The CPU roofline of one relay

## Problem

On 97 small hosts `d7c1c22` uses 1.8 to 2.0 times the bare relay's CPU time for a block of 60 MiB. The target is 0.9.

## Changes

- `5e8e79f`: after the rustls handshake, our own record layer encrypts out of the cache and decrypts into it.
- `d9b78d1`: the memory cache is touched right after the start. That takes the page faults out of the first blocks and
  out of the measured period, but does not save them: about 710 ms once, which is 71 a block in a run of ten.
- While chunks arrive, the event loop's rounds are 2 ms apart, and a streamed read wakes every 10 ms.
- The swarm sends 1,250 control frames a block at the median node, against 1,770, and a node stores only its share of
  the witnesses: the body writer takes 1 ms, against 7.

These were measured only together. Milliseconds per block at the mean host, one run each:

| Hosts | Bare relay | `d7c1c22`, six blocks | With the changes | Ratio to the bare relay |
|---|---|---|---|---|
| 2 cores, some without AVX-512 | 207 | 420 | 283 | 1.37 |
| 2 cores, AVX-512 | 195 | 347 | 234 | 1.20 |
| 1 core, AVX-512 | 96 | | 177 | 1.84 |

The target is missed. The moved page faults explain most of the gain: on the first set the event loop's own time fell
only from 256 to 240.

## Where the time goes

`perf` on one host of the first set (AMD EPYC, AVX2), over five blocks:

| Term | ms per block |
|---|---|
| AES-GCM, once each way | 50 |
| BLAKE3 | 24 |
| The kernel's copies from and to peers, and its page allocation | 20 |
| The same toward the validator | 14 |
| **Work on every byte: the roofline with sockets** | **108** |
| The rest of the event loop: TCP, wake-ups, the request scheduler | 142 |
| The rest of the API thread | 20 |

The bare relay took 233 on that host, of which 44 were `memmove`. The tunnel took 428 with either.

### Counts

One relay and one block of 960 chunks, on hosts with 2 cores and AVX-512. The counts are from [frame traces](busy-hosts.md), and the times from one profile.

| Term | The least possible | Measured |
|---|---|---|
| Passes over each byte in user space | decrypt, hash, encrypt | those three: 8, 10 and 11 ms |
| Copies in the kernel | from peers, to peers, to the validator | those three: 3, 2 and 6 ms, and 9 for their pages |
| Chunks received, and sent | 960 each | about 1,000 each |
| Control frames, in each direction | one offer and one request for each peer: about 75 | about 1,250, of which 600 are requests |
| Rounds of the event loop | 270, at 2 ms | 450 to 1,100, because the pacer's timer ends a sleep |
| System calls | about 1,000, at 128 KiB each | not counted; one for each frame would be 4,500 |
| Page faults | none | none, except in the first four blocks after a restart under load |
| Disk write | the node's share of the witnesses | 1 to 2 ms, with direct I/O |
| **CPU time** | **about 50 ms** | **170 on that host, and 200 at the median host** |

The remaining three quarters have no single large term. The largest symbol is the wake-up of the tunnel after each write (11 ms).
The validator stand-in takes another 45 ms, of which 13 are its own BLAKE3 pass.

## Tried

| Change | Result |
|---|---|
| Responses written in pieces of 1 MiB | API thread 23 ms, against 24 in `d7c1c22`. Not kept: it halved the response slots |
| Batches of 54 chunks, not 36, and offers every 36 ms, not 15 | 283 to 255; control frames 1,251 to 867; the median node holds a block at 792 ms, not 858 |
| Rounds of 4 ms, which may also pass the core's timeout by 2 ms | 226 to 198 with 2 cores at the same latency; 181 to 174 with 1 core. Not kept: it delays each hop of a mesh, and the simulated scenarios were not checked with it |
| A third fewer control frames, at the same number of rounds | 214 and 215: no gain with 2 cores |

Not tried: kernel TLS, io_uring, a Unix socket or shared memory toward the validator, and a second event loop. Without
AVX-512, aws-lc uses 128-bit AES instructions, while ring 0.17.14 has a routine for AVX2.
