# The commitment

## Problem

A relay must forward part of a witness before it has the rest, and must know which peer sent a bad part.
With a flat hash it can do neither. The scheme is on the critical path twice: the producer cannot sign
until it has hashed everything, and every hop hashes every byte.

## Options

| Option | Why not, or why |
|---|---|
| One hash of the whole body | Nothing can be forwarded until all 60 MiB have arrived: 503 ms per hop at 1 Gbit/s. A mismatch names no peer. |
| A signature per chunk | 960 verifications at the measured 50 µs are 48 ms per hop, over three times the hashing. A producer could also sign two versions of one chunk, so equivocation would be per chunk. |
| A signed list of chunk hashes | The announcement grows from 176 bytes to 30 KiB, and it is flooded to every peer ahead of the data. Its size would depend on a signer's claim. |
| A Merkle tree of our own | Works, but the root could be checked only with our code. |
| **BLAKE3's own tree, a path with each chunk** | Chosen. `b3sum` reproduces the root, and the paths add 0.5%. |

Only the last was built; the others were ruled out by the arithmetic above.

## Chunk length

`cargo run --release -p witness-commitment --example measure_hashing` with `RAYON_NUM_THREADS=2`, rebuilt
for each `CHUNK_LEN`. One machine (AMD EPYC with AVX-512, 32 cores, shared with other jobs), 60 MiB. The five
builds ran in turn, three times. Each cell is the range of the three medians of 21 repetitions, and in
parentheses the worst repetition. One `blake3::hash` of the whole witness took 11.1 to 14.3 ms.

| Chunk | Chunks | Path bytes | Verify all, 1 core (ms) | Split, 2 cores (ms) | Link time at 1 Gbit/s (computed) |
|---|---|---|---|---|---|
| 16 KiB | 3,840 | 2.33% | 18.5 to 23.1 (24.3) | 9.1 to 9.3 (11.2) | 0.13 ms |
| 32 KiB | 1,920 | 1.07% | 16.2 to 17.4 (18.1) | 8.2 to 8.5 (10.8) | 0.26 ms |
| **64 KiB** | 960 | 0.49% | 14.3 to 14.6 (16.0) | 7.1 to 7.7 (8.8) | 0.52 ms |
| 128 KiB | 480 | 0.22% | 12.1 to 13.6 (15.4) | 6.4 to 7.0 (7.8) | 1.05 ms |
| 256 KiB | 240 | 0.10% | 12.2 to 14.6 (15.2) | 6.6 to 7.4 (8.8) | 2.10 ms |

Going from 64 to 16 KiB costs 9 ms of link time for the paths, 4 to 9 ms of CPU, and four times the messages.
Going to 256 KiB saves 2 ms of link time and at most 2 ms of CPU. But a node that sends one chunk to 31 peers then
needs 65 ms instead of 16 ms for it, and a 5 MiB witness has only 20 chunks to share among them. So 64 KiB stays.
This compares hashing and arithmetic; end-to-end latency was not measured for other lengths.

## Smaller decisions

- **The hashed chunk owns its bytes.** The first sketch was `hash_chunk(index, &[u8]) -> ChunkHash`, with hashes and
  bytes joined later. A caller could then pair them wrongly and obtain a `VerifiedChunk` that does not verify,
  unless the join hashed everything again. `hash_chunk` takes `Bytes` instead.
- **The single-chunk root.** BLAKE3 finalizes a root differently, and during an upload nobody knows whether chunk 0
  is the last. Chunk 0 is absorbed once and finalized both ways.
- **The ID has 24 bytes of digest.** The signer chooses the content, so collisions matter, and 16 bytes would
  give only 2^64. With the height the ID has 32 bytes.
- **Strict verification is needed.** A test shows that ordinary Ed25519 verification accepts one fixed signature
  for every message under a key of small order.
- **The vectors do not come from this crate.** They were generated with `b3sum`, Python's `cryptography` package
  and a recursive Python implementation of the BLAKE3 tree. The crate matched them on the first run.
