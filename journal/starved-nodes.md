# A starved node leaves its uploads to its neighbors

## Problem

On [401 hosts](hosts-401.md), nearly every late block was late at one to three hosts that lost 40 to 70% of their two cores to steal time. They went on uploading.

A trace of a simulated host with 73% steal time showed where its CPU time goes, for one block of 60 MiB:

| Work | Count | CPU, ms | Avoidable |
|---|--:|--:|---|
| Chunks through the tunnel, on one thread | 960 | 257 | no |
| Decrypting, hashing, and the validator's read | 960 | 113 | no |
| Replies and pushes that it sends | 180 to 360 | 55 to 110 | yes |
| Offers that it receives | 580 to 860 | 30 to 45, mostly on the tunnel's thread | mostly |
| Offers and requests that it sends | 430 to 950 | 30 to 60 | partly |
| Lookups, because headers precede the announcement | 230 to 390 | 15 to 25 | not tried |
| Duplicates | 1 to 2% | 5 | |
| The disk write of the previous block, at one node in ten | | 6 | not changed |

The counts are from the trace, and the times follow from the model's costs. **The first guess was wrong: replies are the smaller part.** A node that lags has little that its
peers lack, so it already uploaded only a third of a copy. Half of that was pushes, and those come first in a block, when the origin scatters to it.

**The floor** of a read is the time until the tunnel's thread has had 257 ms outside the host's pauses, with no chunk before the producer has sent it. It ignores all other work.

## Options

Simulated: 100 nodes in six regions, six with 55% steal time and six with 73%, seeds 1 and 2, blocks 2 to 4. Each cell is the mean read in ms.
Except in the first row, the rate estimates were held at the configured rate, which stood in for a new controller. In the prototype (`959e13a`), late timers alone made a node starved, and a new frame told its peers.

| Option, alone | Healthy hosts | 55% | 73% | Worst | Host CPU at 73% |
|---|--:|--:|--:|--:|--:|
| The old rate estimate | 795 | 1,115 | 2,084 | 4,580 | 606 |
| **None** | **798** | **1,110** | **1,792** | **3,909** | **609** |
| It rejects requests | 811 | 1,086 | 1,838 | 5,098 | 586 |
| It sends no offers of its own | 799 | 1,076 | 1,753 | 3,675 | 566 |
| It also hides its chunks in its requests | 808 | 1,042 | 1,722 | 3,631 | 541 |
| Its offers count only after 60 ms | 806 | 1,063 | 1,762 | 3,709 | 583 |
| It gets no scattered chunks | 789 | 1,084 | 1,761 | 3,753 | 587 |
| It gets no pushes | 785 | 1,069 | 1,763 | 3,782 | 578 |
| It grants no push credit, which stops both | 776 | 1,055 | 1,726 | 3,709 | 550 |
| **It gets offers five times less often** | 796 | 1,068 | **1,637** | **3,028** | 569 |
| Four times the window, in batches of eight | 798 | 1,088 | 1,757 | 4,066 | 595 |
| **Combined** | | | | | |
| A frame: no scatter, no pushes, rare offers, hidden chunks | 781 | 1,021 | 1,627 | 2,726 | 495 |
| The same with the wider window; with 16 times the window | 784; 781 | 1,009; 1,044 | 1,552; 1,598 | 2,823; 3,397 | 475; 496 |
| **No frame: the push credit is the signal** | 781 | 1,032 | 1,619 | 3,071 | 506 |
| No signal for offers: they are rarer for any peer that lags | 779 | 1,033 | 1,675 | 4,417 | 526 |
| The floor | | 703 | 1,044 | 2,094 | |

Rejecting makes the others wait, and costs the starved host more frames. Healthy hosts gain 17 ms because no chunk passes through a starved one.

## The signal

| Every host has 45 to 55% steal time (100 nodes, seeds 1 and 2) | Last node: median, worst |
|---|--:|
| No node sheds anything | 1,818, 1,910 |
| **Late timers alone** | **10,354, 13,265** |
| Late timers, and a lag of 48 chunks behind the median neighbor | 1,772, 1,879 |
| The same with 24 chunks and timers 1 ms late | 1,792, 1,844 |

So the signal must be relative. A lag alone would let neighbors that claim every chunk turn off the pushes of a healthy region. With a quarter of the hosts at half speed, the last node took
1,278 without the rule, 1,261 with 48 chunks and 2 ms, 1,194 with 24 chunks and 1 ms, and 1,161 when its offers also count late. Against two thirds of the neighbors instead of half, it took 1,188.

## Decision

A node is starved while its timers are late and it lags more than one offer interval behind two thirds of its near neighbors (`crates/transfer/src/starvation.rs`). It checks every 50 ms. The state lasts for two
deadlines, so that it covers the start of the next block, or until the node is level with them in the second half of a download.

It then grants only the 40 chunks of push credit that a sender reserves for its own scatter. **That needs no new frame, and version 0.4.0 stops pushing too.** A peer of this version also gives it the last turn in a scatter, offers to it
five times less often, and uses its offers only after 80 ms. The node itself sends no offer for a requested chunk to a peer that is ahead of it.

It answers every request, so nobody waits for it or blames it. Its own witnesses, meshes and private peers are unaffected: only links between roster neighbors take part.

## With the new rate controller

The [controller](rate-controller.md) halves the request window while frames queue, and a starved node's always do. On 97 hosts the last nodes had stopped uploading, but waited 140 ms for replies, against 79 elsewhere.
So a starved node keeps a window of four times `queue_us` up to its last chunk. That alone let its estimate fall to 76 Mbit/s at a delivery rate of 182, so its votes on congestion tolerate four times the delay.

| The same 100 simulated nodes, with the new scatter and scheduler | Healthy | 55% | 73% | Worst |
|---|--:|--:|--:|--:|
| No node is starved | 786 | 1,063 | 1,706 | 3,388 |
| The decision above | 765 | 1,063 | 1,668 | 3,493 |
| And an inbound queue counts as late timers do (dropped) | 785 | 1,077 | 1,651 | 3,264 |
| And long queues at its peers up to the last chunk | 767 | 1,064 | 1,618 | 3,122 |
| And twice the window | 770 | 1,020 | 1,532 | 2,676 |
| **And the last two, with a constant window and the tolerance (`53b8fad`)** | **771** | **1,015** | **1,511** | **2,581** |

## Results

**The targets are missed.** Simulated with the rules of `53b8fad`, on seeds that were not used for tuning, eight blocks each. Times are ms.

| Scenario | Last node: median, worst | Late blocks | The floor's worst block | Target |
|---|--:|--:|--:|---|
| `busy-hosts-401`, seeds 11 to 14 | 1,268, 2,876 | 5 of 32 | 1,740 | 1,200; none late |
| Seeds 11 and 12 alone | 1,268, 2,876 | 4 of 16 | 1,740 | |
| The same two, if no node is ever starved | 1,443, 2,882 | 7 of 16 | 1,740 | |
| `busy-hosts-800`, seed 11 | 1,390, 1,797 | 3 of 8 | 1,274 | none late |

| Steal time, 401 hosts | Mean read | Worst | Mean floor | Host CPU per block |
|---|--:|--:|--:|--:|
| Under 30% | 810 | 1,074 | | 853 |
| 30 to 50% | 902 | 1,446 | | 599 |
| 50 to 65% | 1,046 | 1,559 | 686 | 486 |
| 65 to 73% | 1,445 | 2,876 | 989 | 449 |

Every late read is at a host with over 50% steal time. Such a host now uses 450 to 490 ms of CPU time, of which 370 are the reception and the read. In the one trace that was examined, its tunnel was busy for 70% of the time in which the host ran.
A host with 73% has about half a core. Its mean is below the target of 2,000, and its worst read is not. Its share changes every second, and in 4 of the 36 such reads of the runs with 100 nodes even the floor was above 1,500: **no design meets the deadline there.**
The bare relay was not simulated.

**One machine**, ten relays behind links of 1 Gbit/s, 60 MiB every 2 s, eight blocks. One relay shared its core with three busy loops, and other load was not controlled. A temporary switch turned the rule off, in alternating runs.
The build had the wider window, without the tolerance or the long queues.

| Run | That relay's read: median, worst | Its late reads | Its upload per block, MiB | Its CPU time | The others' median |
|---|--:|--:|--:|--:|--:|
| Off | 1,625, 1,720 | 7 | 4 to 8 | 109 to 119 | 633 |
| On | 1,318, 1,659 | 1 | 7, then 0 | 92 to 118 | 613 |
| Off | 1,478, 1,591 | 4 | 4 to 11 | 95 to 109 | 628 |
| On | 1,056, 1,305 | 0 | 6, then 0 | 66 to 89 | 608 |

In two further pairs, other load left that relay about 2% of the core. It then never read four to seven of the eight witnesses, with either setting, and no other node was late.
