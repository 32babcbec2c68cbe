# A backlog at the producer

## Problem

[Above capacity](transfer-units.md#above-capacity) two faults were left. In about one simulated run of six, nodes evicted a body that their
validator had yet to read, and blocks took 2 to 4 s instead of 0.7. Real processes fell to 60 to 85% of their capacity under 1.5 times that load.

## The evictions

Five variants of the request rules had been tried without a diagnosis, and one that happened to pass the test's seed was kept. One log line for each
eviction showed the cause at once: a node held 35 and 58 chunks of two witnesses that the producer was holding back.

A peer without push credit is no target of the scatter, so the producer's offer to it lacked `is_origin`, and it requested the waiting witnesses.
Those few chunks spread. Each node then reserved a whole body for each of them, and a live download outranks a complete body.
Now a node is the origin for every peer while it holds a witness back. The variant of the request queue is deleted.

Simulated, 8 nodes, 24 blocks of 60 MiB every 60 ms, worst read in ms:

| Case | Before | After |
|---|---|---|
| Seeds 1 to 16 | 659 to 695, but 1,898, 2,475 and 2,608 | 648 to 696 |
| Seeds 17 to 48, not used for the diagnosis | not run | 653 to 704 |
| A quarter of the nodes without wire extensions, seeds 1 to 3 | 3,421, 3,603, 3,165 | 767, 787, 730 |
| The same, seed 4 | 6,010 (median 5,002) | 7,161 (median 4,431) |

Seed 4 was not traced. Its median is ten times the others' in both builds, as it would be if the producer itself had no pushes.

## The publish call

A publish returned once its witness was on disk. Beyond the memory cache, the waiting witnesses were then evicted, and later sent from disk.

| Option | Why not |
|---|---|
| Refuse the publish | A new error that every client must handle, and retries lose the order of the blocks |
| Wait for at most `timeout_ms` | Its default is 0, so most programs would get no backpressure |
| **A witness keeps its part of the upload budget while it is held back** | Chosen. Uploads already wait for that budget, in order, and no call gets a new result |

A scatter that no peer takes ends after its stall timeout, so a producer that is cut off does not wait for long. The first version also made a relay without peers wait, for up to a deadline. Only a majority of its peers can hold a witness back.

One idle machine (32 AMD EPYC cores), a line of three relays, four alternating runs of `witness-api-benchmark --parts throughput`. Both changes together:

| | Before | After |
|---|---|---|
| Capacity, MiB/s | 1,037, 1,135, 1,131, 1,092 | 1,200, 1,160, 1,198, 1,187 |
| Goodput under 1.5 times that load, % | 86, 82, 83, 96 | 102, 101, 96, 104 |

The line's links use forecasts, which the first change does not touch. A goodput above 100% means that the closed loop had not quite found the capacity.

**Open.** The limit is each producer's own. Several producers in quick rotation can still exceed the receivers' memory together.

## Rotating producers

Simulated: 20 nodes at 100 Mbit/s, memory for four witnesses, 16 blocks of 8 MiB at 1.5 times the links' rate, and a new producer after every two. The links need 11.5 s.

| Case | Until every node has every block, s: median (range) | Downloaded copies |
|---|---|--:|
| 0.5.0, seeds 1 to 8 | 16.3 (15.5 to 18.2) | 1.14 |
| With [fetches for members](fetches-for-members.md) and bug 571's limit | 16.1 (15.1 to 16.5) | 1.14 |
| And a random first chunk ([bug 522](bugs/bug-522-missed-blocks-reach-followers-late.md)) | 15.7 (14.9 to 16.7) | 1.14 |
| One producer, seeds 1 and 2 | 12.9; 14.0 | 1.03 |

**The target, the links' rate, is missed:** goodput is 73%, and the gains are within the noise. The wrong guess was that searches cause it. A trace of one receiver in a larger case showed two causes:

- Every live witness is past its deadline, so a new producer's evicts the second download of the previous one. Those chunks are the extra copies.
- The chunks of a scatter that finds no memory are discarded. Only its producer then holds the witness, and requests spread it in five times its link time.

Untried: a producer holds its witness back while its own downlink is full of earlier ones. Receivers must then not count that wait as a stall, and a faulty previous producer must not be able to prolong it.
The expected failure is `backlog_of_rotating_producers_drains_at_the_rate_of_the_links` in `tools/simulator/tests/promises/overload.rs`.
