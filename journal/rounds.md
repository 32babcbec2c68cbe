# The rounds of the event loop

## Problem

At 1 Gbit/s a receiver's event loop was scheduled 730 times for a block of 960 chunks. It slept for 2 ms after any round that had
read 4 KiB, but the pacer's timer, which fires for almost every chunk, ended that sleep. Each wake-up costs a context switch, cold
caches, and a read and a write for fewer frames. Fixed rounds of 4 ms that ignore timers saved a fifth of the CPU time, and cost
3 ms for each hop: 18 ms in a line of eight relays, for a witness of any size.

## Decision

The core sets the round, in `crates/transfer/src/rounds.rs`, and the daemon and the simulator both sleep until `Engine::poll_round_end`.
The short round of 2 ms stays. In the middle of a download, a long round replaces it: the link time of the chunks up to the
nearer end, divided by 16, from 2 to 4 ms. The scheduler's tick and the pacer's timer move to its end, and the pacer's credit covers it.
Origins and sentries have no long rounds. An origin with many recipients [got them later](cpu-terms.md#rounds).

A delay in the middle of a transfer is made up, and only the last chunks decide when the last node finishes. At 1 Gbit/s the first
and last 58 chunks, and so every witness up to 7 MiB, travel as before. Because the core asks for the later timeout, the sleep does
not count as lateness of the event loop, which would lengthen request timeouts and appear in timelines as a wait for a core.

## Options

The first version had no short round, and gave long ones to every node.

Simulated: `witness-testnet corpus --count 6 --max-nodes 80`, seeds 0 to 5. Median / worst block in ms, and CPU ms per node and block.

| Round | `reference` | `small` | `mesh` | `ten-gigabit` |
|---|---|---|---|---|
| 2 ms after a read, ended by any timer | 807 / 822, 205 | 276 / 526, 61 | 1,125 / 1,450, 199 | 309 / 368, 141 |
| Divisor 8 | 809 / 839, 168 | 276 / 528, 57 | 1,132 / 1,434, 164 | 316 / 364, 144 |
| **Divisor 16** | 807 / 827, 170 | 276 / 521, 59 | 1,074 / 1,372, 166 | 308 / 351, 145 |
| Divisor 32 | 806 / 825, 174 | 274 / 528, 61 | 1,075 / 1,389, 170 | 307 / 361, 145 |
| Divisor 16, long from the first chunk on | 807 / 825, 166 | 273 / 521, 56 | 1,103 / 1,366, 163 | 308 / 368, 142 |

The last row was not chosen, because the producer would see its commitment's fsync up to a round late, before its first chunk.

One machine (Xeon with AVX-512, other load), eight relays behind veth pairs at 1 Gbit/s, one run each. The speed of the cores
varied by 12% between these runs.

| Round | Receiver's event loop: CPU ms, times scheduled | The producer's | Last read, ms |
|---|---|---|---|
| Before | 114, 729 | 60, 632 | 581 |
| Divisor 8 | 91, 296 | 48, 299 | 581 |
| **Divisor 16** | 97, 329 | 52, 313 | 599 |
| Divisor 4, at most 8 ms | 95, 237 | 52, 234 | 613 |

## What failed

The corpus showed no cost in latency, but the simulator's tests did.

- **Without the short round,** a node throttled to 10 Mbit/s was 3 s late in `node_on_a_slow_link_meets_the_deadline`, with or
  without long rounds. The cause was not found.
- **Sentries lost 20 to 200 ms.** A round of 4 ms gives seven chunks to the one connection that carries most of the uplink. Its
  socket takes two, and a blocked private peer halves the rate for all others.

| Long rounds | Two private nodes on one sentry, ms (limit 1,350) | Worst of 12 cases with a hostile sentry (limit 1,100) |
|---|---|---|
| None | 1,329 and 1,350 | 1,000 |
| Everywhere | 1,379 and 1,363 | 1,127 |
| Everywhere, and counted as the event loop's delay | 1,361 and 1,396 | 1,124 |
| Not at sentries | 1,331 and 1,344 | 1,128 |
| Not at origins | 1,378 and 1,372 | 1,016 |
| **At neither** | 1,329 and 1,333 | 1,005 |
| Not for 500 ms after any socket was full | 1,343 and 1,330 | 1,009 |

The last row confirms the cause. But sockets also fill in a healthy swarm, where that rule lost half of the gain: 193 ms of CPU against
178 in the family `failures`.
