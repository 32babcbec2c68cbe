# One rate controller for each direction

## Problem

The estimator had eight controls and three detectors of a changed path, which corrected each other. It took any delay for a queue, so a node that
[waited for a core](hosts-401.md) lowered its rate to 2 MB/s. It ignored loss, so a producer behind a policer was late.

Figures are in ms. Simulated ones are means of four to eight seeds, with 8 to 48 nodes, and each option was a temporary switch.
A slow link is one that is throttled without the node's knowledge.

## Design

As in BBR (`net/ipv4/tcp_bbr.c`), the capacity is the highest recent delivery rate, and a policer's rate is remembered apart from it.
The peers' votes only decide when the capacity applies. The [manual](../docs/architecture.md#the-rate-of-the-link) has the rules.
The uplink reads the kernel's counters, because a frame's timestamp cannot tell a retransmission from a wait for a core.

## Four designs

Simulated, the second block, seeds 1 to 4. The bytes alone take 1,110, 1,190 and 1,020.

| Design | 1,280 KiB at 10 Mbit/s | 4 MiB at 30 | 12 MiB at 100 | A step of 45 ms one way |
|---|--:|--:|--:|--:|
| The old estimator | 1,215 | 1,397 | 1,196 | 947 |
| A. The configured rate, and a fixed window of unanswered requests | **3,416** | **2,425** | 1,286 | not run |
| B. The delivery rate, with a window of 190 ms of it, and no detection of longer paths | 1,502 | 1,424 | 1,234 | **7,685** |
| C. B with the usual window, and any delay of 700 ms counts as the path's | 1,329; later 1,692 | 1,385; later **3,585** | not run | 1,404 |
| **D. The delivery rate; a delay is the path's only if a queue cannot explain it** (six seeds) | 1,206 | 1,373 | 1,195 | 881 |

A requests chunks again that wait in its own downlink, and falls further behind with each block. In B, the scheduler took the longer path for a queue at every peer,
and kept one request open at each. C hid the queue of a slow link, after which each chunk looked fast.

## Result

Simulated, on seeds 11 to 14, which no rule was tuned on. The new side also had the first rules for [starved nodes](starved-nodes.md), which affect the rows with steal time.

| Scenario | Old | New |
|---|--:|--:|
| No fault, 24 nodes in two regions | 724 | 715 |
| 10 Gbit/s and 8 cores, one region | 135 | 136 |
| Delay spikes on the producer's paths | 1,792 | 1,382 |
| The producer's uplink is policed at 500 Mbit/s: third block | 1,309 | 1,220 |
| Four of 24 hosts have 80% steal time: second block | 4,447 | 3,682 |
| Every host has 0 to 50% steal time: worst block | **1,315** | 1,526 |
| 30 Mbit/s: second block | 1,556 | 1,382 |
| 10 Mbit/s: the first block, before anything is known | **641** | 917 |
| A validator's round trips go from 10 to 310 ms: that block; the next | 3,330; 1,539 | 2,703; 1,337 |
| From 2 to 92 ms | **1,859**; 741 | 2,177; 806 |

One machine, real processes in network namespaces, in s. The new side also has the other changes of its release.

| Case | Old | New |
|---|---|---|
| A policer at 500 Mbit/s and 100 ms: late blocks of seven, in each run | 2, 3, 7 | **2**, 0, 0 |
| The same: the third to the seventh block | 1.40 to 1.80 | 1.28 to 1.33 |
| A receiver behind `tbf` at 10 Mbit/s, 1 MiB: first block; worst later one | 1.50; 1.08 | 1.23; 0.98 |
| The same at 200 Mbit/s, 24 MiB: worst block | 1.08 | 1.07 |
| The producer behind 200 Mbit/s, 24 MiB | 1.16 | 1.10 |
| A receiver's round trip goes from 2 to 92 ms: that block; the next | 1.16; 0.79 | 0.96; 0.88 |
| A receiver has a CPU quota of 12% of a core | 0.86 | 0.83 |

All but the policer's rows are one run of five blocks, on a busy machine.

## Each rule alone

| Change | Effect (simulated unless stated) |
|---|---|
| The downlink forgets its rate when idle | 10 Mbit/s: 1,674 → 2,329, and 1,383 → 3,115 in the next block. So it keeps the rate for 2 s, and one fast chunk restores it |
| The uplink forgets a policer's rate when idle | Real processes: 1.35 to 1.53 s and 10,600 retransmissions, against 1.26 to 1.31 s and 2,000 after the first block. So it keeps the rate for 20 s |
| The uplink's rate is never lowered | No change on symmetric slow links, where the downlink's rate limits it first |
| That limit ends with the download | 10 Mbit/s: four of six runs late, against none of eight. The node answers at 1 Gbit/s, and the next block's requests wait |
| A delay in both directions need not recur | 70% of the nodes at 200 Mbit/s: 830 → 951, and 1,670 with a tolerance of an eighth. Two full queues can be equal by chance |
| No rule for a delay in both directions, which stands for a step in one | 881 → 1,707, and 885 in the next block |
| A constant factor of 1 or 2 instead of `window_factor` | Busy hosts: 1,125 and 1,039, against 1,086. With batches of four, 1,093 and 1,069. But 2 leaves more requests at a faulty peer: `attacks/neighbors-trickle-late` took 1,796, and 1,333 with 1. Only a starved node keeps it |

## What failed

- **An outage looked like a slow uplink.** Nothing was acknowledged, so the rate fell to one chunk a second, and six scenarios with partitions or floods took up to 34 s or never ended.
  A connection that delivers nothing now has no vote.
- **A policer's rate from any sample.** The last chunks of a block fill no link, and their loss lowered the rate from 52 to 13 MB/s; three blocks took over 3 s on real processes.
  BBR ignores such samples too. The rate is now remembered only after four periods with a busy pacer.
- **Padding from a slow node.** Its peers took its full queue for a longer path, and asked for padding, behind which its requests waited. A slow node now sends none.
- **`window_factor` also kept a backlog fair,** because only the nodes that lagged widened their windows. With a constant factor and batches of four, the sixth block of `hosts/97/load-520-ms` took 1,478.
  A factor of 1 gave 1,350, single requests 1,339, and both 1,202, so a node stops batching once two live downloads overlap, until all have ended. The worst block then takes 2,028. A window of twice the size gave 1,338, and a factor that follows the offered chunks 1,602.

## What remains

- **[Bug 222](bugs/bug-222-link-falls-to-half-a-megabit.md).** The node requests a chunk while a scattered copy is on its way, and two copies miss the deadline. Not stalling behind any inbound queue gave 4,829 against 4,938.
- **[Bug 32](bugs/bug-032-delay-step-lowers-rate.md).** The block at a large step still waits for TCP's windows.
  On paths that began with CUBIC it is slower than before: 2,404 for the step from 2 to 92 ms (eight seeds), because frames wait in the small windows and their delay recurs late.
  A tolerance of a fiftieth, which the tables above had, gave 2,654. Real processes do not show this.
- Behind a policer, the first block or two can still be late.
- **[Bug 77](bugs/bug-077-mixed-rates-and-adversaries.md).** The slowest node's floor is 1,481, and `load/uneven-links` takes 1,555.
- **[Bug 118](bugs/bug-118-late-above-link-rate.md).** No rate is lowered there: the uplinks are full.
- The restarts of BBR and `drain_kernel_queue` stay. They concern the kernel's behavior, and not the estimate.
- **Sweep seed 188** still has 54 late blocks in 43 of 80 runs (61 blocks with 0.4.0), so its deadline stays unchecked.
- **Size.** The crate has 1,820 lines without tests, against 1,670 before and a goal of 1,100. The two flags of the downlink have 12 readers outside it.
