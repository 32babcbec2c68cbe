# Fewer frames and scans, and no larger chunks

## Problem

A receiver used 189 ms of CPU time for 60 MiB at 1 Gbit/s. In an experiment, chunks of 256 KiB took that to 144, while runs of four
chunks of 64 KiB gained nothing. Above its capacity a relay's goodput fell to a fifth, and each round scanned every peer several times.

Times are in ms. *One machine* is a virtual machine with Xeon cores, shared with other jobs, so differences below 5% are noise.

## Why runs had gained nothing

The pacer released them one chunk at a time, so they shared neither a write nor a wake-up. A chunk of 256 KiB made the pacer's timer
and the receiver's wake-ups four times rarer, and that was its whole gain. A prototype therefore sent a run of ordinary chunk
frames after one check of the pacer, and wrote it in one call: as a scatter, as a push and as a reply.

One machine, 8 relays at 1 Gbit/s and an MTU of 1,500, two alternating runs:

| Variant | Receiver CPU | The event loop's wake-ups | Last read |
|---|--:|--:|--:|
| None | 138, 141 | 621, 648 | 620, 612 |
| Runs of 4 | 134, 132 | 512, 549 | 619, 618 |
| The same, and a tick of 4 ms | 136, 129 | 504, 457 | 625, 644 |
| **Rounds of 4 ms** | **114, 121** | 209, 221 | 595, 608 |
| Rounds of 4 ms, and runs of 4 | 125, 123 | 248, 244 | 630, 640 |
| Rounds of 4 ms, and runs of 8 | 130, 131 | 291, 384 | 639, 2,635 |

Runs gain 5% alone, and nothing beside [long rounds](rounds.md). With 200 simulated nodes in six regions, runs in the scatter and the pushes also took the last read from
852 and 839 to 898 and 952. **So chunks, their frame and the verified type are unchanged, and there is no new extension.**

## Control frames

Eight nodes hide the real cost. Among 200, a node sent 1,800 control frames for 960 chunks, nearly each in its own write, and more than half of its requests named one chunk.
All neighbors were offered a new chunk in the same round, and then all asked the same holder.

Simulated, 200 nodes in six regions, with long rounds. The last read is of three blocks from three regions, for seeds 1 and 2.

| Variant | Control frames | CPU | Last read |
|---|--:|--:|---|
| None | 1,827 | 193 | 780, 863, 806; 777, 820, 816 |
| Replies to one peer in a run of 4 | 1,908 | 193 | 762, 871, 845; 757, 824, 811 |
| A turn of 4 replies, still paced singly | 1,894 | 193 | 768, 837, 787; 762, 795, 776 |
| That turn, and paced offers | 1,438 | 177 | 765, 879, 783; 762, 869, 781 |
| Those, batches of 4, and no request to a busy peer for fewer than 3 | 1,296 | 172 | 771, 892, 790; 763, 832, 796 |

The same network with tunnels and steal time, and with the [lookups](#lookups) fixed. The last read is the mean of twelve blocks, of seeds 1 to 3.

| Variant | Control frames | CPU | Last read |
|---|--:|--:|--:|
| None | 1,491 | 187 | 1,122 |
| Paced offers, and timeouts that follow the wait for a core | 1,131 | 173 | 1,092 |
| **Those, and batches of 4 (kept)** | **1,021** | **170** | **1,065** |
| Those, and no small request to a busy peer | 943 | 168 | 1,087 |

- **Paced offers** go to one near neighbor in each tick, and to one distant neighbor in four, the longest waiting first. Doubling every interval instead saved as many frames, and cost 15 to 20 ms.
- **Pacing every offer** delayed small witnesses on slow links by a second, and raised the copies of 4 MiB to 1.07. It now applies to a peer that lacks 96 chunks, or while this node's timers are late.
- **A turn of 4 replies** gained about 20 without faults, but took a block with weak uplinks from 890 to 1,000. Not kept.
- **No small request to a busy peer** saved 1% of the CPU time, and caused duplicates at a peer that is served last. Not kept.
- Rarest first, offers twice as often, and a preference for the holder with the most chunks gained nothing.

### Lookups

A read that began before the announcement asked every peer for the commitment three times, although that had arrived. Without those rounds,
60 simulated nodes sent 250 control frames for 5 MiB instead of 415, and used 27 ms instead of 33.

## Above capacity

**One producer that outruns the event loops.** The guess was that requests time out and are repeated. They were only 3 to 5% of the chunks.
The cause was the producer's limit on unfinished witnesses, half a deadline of its link: at 10 Gbit/s, 14 blocks. Fast nodes ran ahead and evicted the bodies that slow ones
still needed. The limit is now also a third of the memory cache. Simulated, 8 nodes, 40 blocks of 60 MiB every 60 ms:

| Variant | Worst read | All blocks read after | Copies |
|---|--:|--:|--:|
| Before | 7,717 | 8,400 | 1.26 |
| **The limit by memory** | 986 | 3,320 | 1.03 |
| The same, waiting for 80% of the peers instead of half | 1,035 | 3,370 | 1.03 |
| The same, and no early repeat while two downloads are live | 972 | 3,310 | 1.02 |

A block then takes 83 ms, which is the event loop's capacity. The limit is each producer's own: with a new producer every fourth block, 16 nodes of one core
at 1.6 times their capacity still finish blocks out of order. None of these variants changed that. Their 16 blocks took 19.2 s with 1.11 copies. With all other changes
to the core up to this entry they take 17.1 s with 1.06, where a single block takes 1.1 s.

**That limit does not hold in every run.** With 24 blocks, the worst read is about 680 for most seeds. For others, nodes evict a body that a validator has yet to read,
the next block stalls for 500 ms, and the worst read is 1,500 to 4,100. Why they need a fifth body's memory is not known; a peer without push credit may request a witness that is held back.

| Variant, with the later request rules for a backlog | Seeds with a late block | The test's case |
|---|--:|---|
| None | 2 of 8, twice | late |
| **Twice the request queue in a backlog on a link that is faster than an event loop (kept)** | 3 of 16 | on time |
| That, and batches of 4 | 3 of 24 | late |
| Such a link counts as late timers do for starvation | 5 of 24 | late |
| Waiting for 80% of the peers | 1 of 8 | on time |

These rates cannot be told apart. The kept variant restores the queue that this case had before, and is no fix: `overload.rs` passes, but another change of timing can make it fail.

**A backlog beyond the producer's own memory is not fixed.** On an otherwise idle machine with 32 AMD EPYC cores, three alternating runs of the commits before and after
this entry's changes, other than the scheduler's sets and the lookups:

| | Before | After |
|---|--:|--:|
| A line of three with two producers: MiB/s | 1,347, 1,322, 1,273 | 1,248, 1,267, 1,250 |
| Its goodput at 1.5 times that load, % | 56, 53, 62 | 63, 54, 58 |
| A roster of 8, 40 blocks every 40 ms: all read after | 9,092, 6,954, 6,525 | 6,559, 6,188, 6,899 |
| Its copies | 1.01 | 1.01 |

So the real roster did not show the simulator's collapse, the line's goodput misses the target of 90%, and its capacity fell by 5%, probably by the lower limit.
A simulated line has the same symptom: blocks are in order until the backlog fills the producers' caches, and take 6 to 23 s with 1.3 copies afterwards.
The likely cause is that the waiting witnesses are then read from disk, and lose their order. No control was run. Delaying the publish call would be the backpressure that is missing.

**Every node waits for a core.** Requests expired although no peer had failed. The budget for duplicates forgave all debt beyond one chunk, so six useful chunks
allowed the next burst. Offers were due for every neighbor in every round. One machine, 110 relays on 2 cores, 5 MiB every 2 s, a fifth paused and a fifth restarted, one run each:

| Variant | Copies | CPU | Worst of the last five blocks |
|---|--:|--:|--:|
| Before | 1.88 | 54 | never |
| Rounds, starved nodes and the lookups | 2.14 | 54 | 16,061 |
| Those, and paced offers | 1.32 | 42 | 10,573 |
| **Those, timeouts with four waits for a core, and debt that is repaid** | **1.26** | **38** | 8,907 |

That load exceeds the two cores, so blocks stay late. The run's memory cache of 16 MiB holds three blocks, and the copies include evicted ones.

## Scans

| Before | Now |
|---|---|
| Each chunk scanned all peers' requests twice | An index of the requests by chunk |
| Each round scanned all peers for expiry, pending chunks, holders and waiting offers | Sets of the peers with open requests, with a missing chunk, and with waiting offers |
| Each round tested every request's timer | A peer's requests are a deadline queue |
| The timelines' sampler merged all peers' bitmaps every 4 ms | One bitmap that each offer updates |
| Each frame searched the transfers | An index |
| The planner ran for every live witness, also after all peers held it | It stops then |
| Every peer's standing was refreshed every 50 ms | Only that of a restricted peer |

A peer's estimate still decays in a scan every 50 ms, which is 0.8% of an idle relay's time. Decaying it on each read gave the same distribution of
times over 14 seeds, and was not kept.

## An idle relay

The target was a quarter of the CPU time with 400 peers. **It is missed:** the idle machine gave 31 to 34 ms per second before, and 32 to 36 after.
In the profile, 70% is the 533 heartbeats a second in each direction, with a wake-up for nearly each received one. All timers and scans together are 18%.

So only fewer heartbeats can reach the target. They are how a broken connection is found within 2 s, and that was judged worth 2% of a core. Sending them at the same wall-clock
time everywhere would merge the wake-ups, but would bias every round-trip sample on shared cores. Neither was built.

## Open

- On 97 real hosts, the last nodes had 50 to 60% steal time and were not short of CPU time, yet waited 182 ms for offers and 140 for replies. Their request window may be too short for their pauses.
  Two thirds of the nodes were 25 to 55 ms slower than with 0.4.0. No run has separated the paced offers from the other changes in that figure.
- The tail of a block within a region was not improved. In one trace, the last node's downlink was full for its last 160 ms: it had waited for offers earlier, and a link at the producer's rate never makes that up.
