# Checking a host

A node with a wrong port and an invented 10 Gbit/s was `ready` with no warning, because it dials out and the rate controller adapts.
Only another host can see either mistake. [The manual](../docs/doctor.md) describes the result.

## How to ask members

| Option | Result |
|---|---|
| A peer connection from the command | Rejected: a node keeps one connection per identity, so it is refused beside a running relay, or replaces that relay's |
| The running relay asks on its connections, and the command starts a core if it is stopped | Rejected: two paths, new frames in the core, and only neighbors to ask |
| A throwaway identity | Rejected: anyone could then use members' links, and would have to name the address to dial |
| Query sessions from the command | Chosen: one path, and no change of the core or of any simulated history |

So a node must be listed before the network checks run. A pending roster lists it early, and can be cancelled.

## The link rate

Each frame of padding gets one reply, and a busy member replies with a refusal. The asker keeps twice the frames in flight that were answered in the last round trip and 5 ms.
All figures are from one machine: debug builds with optimization, a network namespace with `tbf`, and for long paths a delay in user space.

| Link, Mbit/s | Round trip | Declared | Measured down, up | Whole command |
|--:|--:|--:|--:|--:|
| 10,000 | 0 | 10,000 | 9,620, 9,563 | 1.0 s |
| 1,000, with 119 members (20 down, 25 of 0.4.0) | 0 | 1,000 | 954, 953 | 1.1 s |
| 700 | 0 | 1,000 | 672, 668 | 2.7 s |
| 5 | 0 | 1,000 | 8, 5 | 5.1 s |
| 500 | 30 ms | 500 | 504, 500 | 1.8 s |
| 500 | 150 ms | 500 | 501, 460 | 7.0 s |
| 500 | 150 ms | 1,000 | 506, 469 | 17.1 s |

The checked host's reads, in ms, with 60 MiB every 2 s on 1 Gbit/s and 10 Gbit/s declared, which runs the most rounds:

| | Blocks without the command | Blocks during it |
|---|--:|--:|
| Padding yields to witnesses | 576 to 621 (8 blocks) | 575 to 624 (10) |
| It does not | 580 to 659 (8) | 618 to 1,042 (9) |

Wrong guesses:

- **An average over 200 ms hides a shaper's burst.** With a burst of 10 MB, 1,000 Mbit/s measured 1,330. The first 150 ms are now discarded: 957.
- **Yielding suffices on any path.** At 150 ms, no round fitted between two blocks of 20 MiB, and the padding in flight raised reads from 547 to 610 ms to up to 781.
  A running relay now uses only members within 50 ms. At 30 ms, two such blocks took 527 and 541 ms, and the others 453 to 543.
- **A member can simply delay its replies while it is busy.** The asker could not tell that from a slow link, so this was dropped before it was built.

### Late replies

An uplink of 20 Mbit/s with a burst of 1 MB measured as 21 to 32 in six runs on a busy machine, and the downlink always as 19 or 20. During the burst, the window grew to the burst's rate, and left a queue of 290 KB at the shaper.
The acknowledgements of the members' replies waited in that queue. `ss` showed their congestion windows full, so the replies came in batches, about 100 ms apart. An average that began before a batch
counted frames that the link had carried earlier, and each batch refilled the queue. A pause of a process has the same effect, because the shaper saves up its burst.

| Option | Measured uplink, Mbit/s |
|---|--:|
| Read the replies while a write blocks, which was the first guess | 21 to 29 (5 runs) |
| **A reply that is 40 ms late does not widen the window, and starts the warm-up again** | 19 (5 runs) |

With that rule alone, a correctly declared link of 5 Mbit/s never passed: three frames for each member already take 59 ms. The 40 ms now count from there.
If no average is free of late replies, as on a link far below its declared rate, or with members that pause for 150 ms in every 450, the report has the least of the rounds' maxima. That can be too high, but it never passes.

## A second process

Comparing members' connections with the local relay's misses a second process that every member refuses. Members therefore count the duplicates that they refuse.
Both signs also follow a power loss, so each must persist for 2 s. All members are asked, because a second process has about 50 neighbors among 1,000 nodes.

## The disk

Writes grow until one takes 20 ms, so that a relay's commitment waits little, and the median of seven gives the rate. A mean would count the relay's own write of a witness.
On a loop device that a cgroup throttled to 5, 15, 30 and 125 MiB/s, it measured 4, 14, 38 and 158: the throttle's time slices favor short writes.

## Not verified

No run had several hosts. The tests of cgroup limits read files that hide the real ones; only a quota of version 1 was also tried for real.
