# Fetching an evicted body

Figures are simulated. "Restarts" is `independent/final/hosts-faults.toml` with a disk cache of 512 MiB, as on hosts, and
"readers" is `independent/wide-area/evicting-readers.toml`.

## Problem

A stalled offer made its receiver download the body for the sender. That download stalled too, so every node fetched it.
Hosts measured a download ratio of 1.36 and 1.43. Counting completed background downloads showed two causes:

| | For a peer | For the node itself | Ratio |
|---|---|---|---|
| Restarts | 489 | 299, about half of them bodies that the validator had executed before the restart | 1.33 |
| Readers | 98 | 289, each read by a client | 1.57 |

## Options

| Option | Outcome |
|---|---|
| The reader dials the producer's relay | Not built: it needs a roster that lists the producer, fails when another node is the holder, and 800 readers exceed its 128 unplanned connections |
| A random walk instead of a flood | Not built: with one holder among 1,000 nodes, about 25 would still download |
| New frames for a query and its answer | Not built: a new wire version, and an answer that anyone can forge |
| The flood carries only the first chunk, and a request follows its path back (kept) | Below. The chunk is verified, so only a node with a path to a holder can offer it |
| A restarted node does not fetch old bodies for repeated headers (kept) | Restarts: 1.33 to 1.01, with no download for a peer left |

With one reader far from the only holder, 14 blocks and four seeds, before the second fix below. A read fails after 4 s:

| Network | Ratio before | After | Reads that failed, before | After |
|---|---|---|---|---|
| 192 nodes in cells, 8 MiB | 1.00 to 1.13 | 1.00 to 1.01 | 4 of 33 | 0 of 35 |
| 120 nodes of degree 4, 8 MiB | 1.09 to 1.16 | 1.01 to 1.03 | 9 of 23 | 7 of 24 |
| A line of 12, 4 MiB | 1.02 to 1.09 | 1.07 to 1.29 | 14 of 26 | 8 of 27 |

In the line the ratio rose because more bodies now cross it.

## Wrong guesses

- The worst block of the readers, 1,089 ms, was blamed on the downloads for peers, and stayed without them. A trace showed
  one node with several hundred requests open at dozens of holders when the block began. So the background has a common limit:

  | Open requests | None | 384 | 256 | 160 (kept) | 96 |
  |---|---|---|---|---|---|
  | Worst block of four seeds | 1,094 | 1,085 | 870 | 762 | 749 |

  It costs speed over a single long path: 160 chunks in 230 ms are 45 MB/s.
- The first version failed 136 reads instead of 8. Members that only searched were counted as importers, so the others waited
  out their turns. Leaving out every stalled member fixed that, but cost the recovery after a full restart 40 ms. Only an offer that is
  stalled at one chunk is left out now.
- Offers every 40 ms in the background did not speed up that recovery: 2,032 against 2,046 ms.

## Result

| Four seeds | Ratio before | After | Worst block before | After | Failed reads before | After |
|---|---|---|---|---|---|---|
| Readers | 1.57 to 1.78 | 1.43 to 1.50 | 1,089 | 765 | 8 | 0 |

These figures predate a correction of the simulated disk, which now evicts in the order of storing, as the daemon does. Clients then read
more evicted bodies: the ratio is 1.49 to 1.58, the worst block was 969 (747 once duplicates were kept off full downlinks, in one run), and 2 reads of 6,332 fail. The restarts stay at 1.01.

The readers still miss 1.3, and no relay can meet it there: with the file's seed, the bodies that clients read again are 0.36
copies by themselves. All searches share one rate, so a peer that keeps naming other evicted bodies can delay a reader's search.
A relay of the previous release never asks for a relay, so beside newer ones it finds only bodies that a peer holds.
