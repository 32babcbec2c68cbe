# The simulator

**Problem.** Tuning the protocol needs 1,000 nodes and 30 blocks of 60 MiB in under two minutes, with a TCP model that can be
trusted and the same history for the same seed. That is 29 million chunks, and twice as many small messages.

Run times are from one 32-core AMD EPYC virtual machine that also ran builds, at load averages of 45 to 80. Each comparison ran
both versions at the same time. Latencies are simulated.

## The network model

| Option | Why not, or why |
|---|---|
| Packets | 45 times the events for each chunk; not built |
| Flows with max-min fair rates | every message changes a global allocation, so nodes cannot run in parallel; not built |
| **Bursts of up to one chunk, with each node owning its two links** | about 6 events for each chunk delivered, small messages included |

Three approximations keep the event count down. Small messages are acknowledged once per two segments. The receiver draws the loss
and delays the stream, so nothing is retransmitted. The retransmission timer runs only on a blocked path.

The first model included BBR's PROBE_RTT, read from Linux's rules: it is skipped only if the connection is idle at that moment, so
heartbeats on a long path trigger it. The daemon now restarts BBR to avoid it, and the model follows the daemon.

**A wrong model.** An overflowing downlink was refilled when it had drained to a quarter, to save timer events. Heartbeats then saw
12 to 50 ms of delay where a tail-drop buffer shows a steady 50, and the core's saturation threshold of 25 ms flapped. With the
refill 1.5 ms below the limit, the fix for slow downlinks (below) went from 18 s to 3.4 s for the worst block.

## Speed

The run is bound by cache misses: a node has about 50 connections, and touches a few of them in each 1 ms window.

| Change | One block of the reference network, 9.4 million events, one thread |
|---|---|
| A heap for each node, a global window of 1 ms | 30.7 s of CPU |
| The same with transparent huge pages | 29.3 s against 29.5 s in that run: no gain |
| A clock for each shard, one timing wheel for each shard, boxed messages, inline queue heads, a prefetch pass | 20.6 s |

The five changes of the last row were made together, and were not measured apart. The event count and the result stayed the same. About half of the
remaining time is the protocol core.

With 12 threads, idle threads that yield took 3.5 s, that sleep 5.0 s, and that spin 4.7 to 5.2 s. The load varied more than that:
a minute earlier, beside a second run, yielding took 14.5 s. Yielding was kept.

**Twice as fast per core was not reached.** The profile was flat, and a load beyond the L2 cache took 160 to 290 ns. Three blocks of
the reference network on an idle machine, in seconds, as the median of three alternating runs; all had the same event count:

| Variant | 2 threads | 5 | 20 |
|---|---|---|---|
| Before | 14.1 | 7.5 | 3.9 |
| **mimalloc, which asks for huge pages** | **10.3** | **5.8** | **2.6** |
| That, with sorted keys in place of sorted events, reused wheel buffers, smaller actions, a slot cache and no prefetch pass | 10.1 | 5.7 | 2.4 |
| That, with a seven-stage prefetch pipeline into the core's peers and exchanges | 9.8 | 5.1 | 2.4 |
| The last row with glibc's allocator, tuned for huge pages and a large thread cache | 11.9 | 6.5 | 2.9 |

The prefetch pipeline was the expected gain, because most samples were on dependent loads. But the time moved into the prefetch
instructions, and even 32 nodes cost 0.6 µs an event. Its 5 to 12% did not justify a module that knows the core's fields, so only the
allocator was kept. Relay processes of `witness-testnet` stay on the system's allocator, as the product does.

**A second attempt gained 4%.** Thirty blocks took 141 s on two cores, against a target of 120 s. No source line had more than 3.4% of
the samples, and the cost of an event did not grow during the run. On the busy machine one binary varied by 15% with the virtual
core that it ran on, which first showed a false gain of 19%. So the variants ran side by side on one thread each, and were moved
to a random core every 100 ms. Three blocks, seconds of CPU, three runs:

| Variant | Runs | Against the first row |
|---|---|---|
| Before | 42.5, 37.8, 37.9 | |
| **mimalloc never returns memory**: 98% of the heap stays in huge pages instead of 35 to 53% | 40.9, 36.6, 36.2 | **-4%** |
| That, with boxed messages instead of `Arc`, read in the prefetch pass | 40.6, 36.5, 36.5 | -4% |
| That, with the words of a `ChunkSet` inline | 40.1, 36.5, 36.1 | -5% |
| The second row with fat LTO and one codegen unit | 38.4, 34.8, 33.5 | -10% |

With ten blocks the second row took 113.1 and 107.6 s against 118.7 and 111.8 s. Only it was kept. Fat LTO would still miss the
target, and makes the last step of every release build run on one core. The target probably needs fewer events, which would change the model.
At b753e55, pinned to two cores of the same machine at a load average of 20 to 35, thirty blocks took 202 s. It was not timed while idle.

**Floods took the memory.** Each flooded connection fills a 4 MiB receive buffer with requests or announcements, which unlike chunks
are real data. With 125 nodes and 20% flooding that was 6.9 GiB. Equal messages now share one allocation: 0.24 GiB.

## Random scenarios

| Seeds | Failures | Cause | Fix |
|---|---|---|---|
| 0 to 2,799 | 5 | throttled nodes | the run now waits for them; see below for the core |
| | 3 | a slow block lost its path to a later fault | the checker calls that a missed deadline |
| | 1 | the validator finalized a height by the block that a failover had replaced | fixed in the simulator |
| | 1 | surplus commitments filled a 16 MiB cache before a late header | the checker counts them |
| | 1 | a wiped node's only peer was an equivocator, and it took the other side | a documented limit of P1 |
| | 2 | a bogus producer's block was delivered after that producer restarted | a false alarm: those bytes match the commitment |
| | 2 | a flood count above the cap; a block undelivered beside a request flood | both passed a few commits later; causes not confirmed |
| 3,000 to 5,999 | 8 | **an honest peer was blamed**: a second padding request replaced the credit of the first | credits add up |
| | 1 | the run did not wait for a "withheld" witness with `served_fraction = 1` | fixed in the plan |
| 10,000 to 19,999 | 2 | CUBIC at 0.1% loss and 227 ms carries 2 Mbit/s, and the run ended in mid-download | the run continues while chunks arrive |
| 30,000 to 39,999 | 0 | 263 of 28,568 blocks missed the deadline | |

The generator ends every throttle of 0.5 Mbit/s, because the heartbeats of 90 peers alone exceed that rate. It also limits a flood
to 8 nodes: one scenario with 63 flooders took two minutes.

## A cell member on a slow downlink

48 nodes, 4 MiB blocks, four nodes throttled to 30 Mbit/s, where a block takes 1.19 s. Those nodes fell behind without limit. About
60% of what they received was duplicates, and they replaced dozens of connections a second.

The first guess was the replacements. Doubling their timeout changed nothing: 249 handshakes against 200. The second guess was a
missing cap on open requests, which helped one seed of two. The cause was that the core read its downlink's queue from live cell
members only, and behind a long queue they all seem silent. It saw no queue, and requested every late chunk again.

Worst block in ms, for three seeds, with one part at a time switched off:

| Variant | 30 Mbit/s |
|---|---|
| Before | never, 3410, never |
| **All parts** | **2411, 1753, 1805** |
| Without reading the queue from other peers | never, 1797, never |
| Without the limit on the request rate | 2844, 1913, 4669 |
| Without the longer replacement timeout under congestion | 3442, 1683, 1905 |
| Without doubling the replacement timeout | 2411, 1753, 1805 |

The doubling gains nothing here. It stays for hosts so overloaded that every peer seems silent, where it was not measured. Stopping
background requests too while the downlink is saturated gained nothing, and was dropped.

Still open: at 10 Mbit/s with 47 peers and 1 MiB blocks, a node keeps up for a few blocks and then falls 10 s or more behind. There
the request limit made it worse in all three seeds. A lower bound of 20 Mbit/s on that limit gave no clear gain.
