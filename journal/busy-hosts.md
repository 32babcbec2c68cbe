# Requests on hosts that wait for a core

## Problem

On 97 hosts with 2 cores the swarm's last node took 200 to 450 ms longer than that of `d7c1c22`, while the median node tied and the simulator showed no gap.
A wider request window, larger batches and a fixed rate estimate had each changed nothing. The guess was that the last hosts lacked CPU time.

## Cause

A temporary build logged every frame at the event loop. The last node had spare CPU time, and uploaded only half a copy. But each reply took 25 to 45 ms,
from every peer, because the packets waited for a core in the node's own tunnel. The scheduler took that for a queue at the peer, and allows 30 ms there.
So the node had exactly one open request at each near peer, and received 25 to 45 chunks in 50 ms where its link carries 94.
It filled the rest of its window at peers 200 ms away, whose round trip does not count as a queue, and then waited for those.

The wider window had failed because the cap at each peer still applied. The simulator charges the tunnel's CPU time, but does not delay packets for it.

## Options

Median / worst in ms until the last validator, one run of five blocks each. Each column is one set of hosts.

| Variant | 2 cores | 2 cores | 1 core | 1 core |
|---|---|---|---|---|
| Bare relay | 842 / 1,305 | 847 / 1,390 | 1,751 / 1,938 | 1,413 / 1,887 |
| `d7c1c22` | 820 / 883 | | | |
| The swarm before | 1,043 / 1,099 | 1,062 / 1,138 | | |
| Four times the cap and three times the window, fixed | 892 / 948 | | | |
| All durations of the transfer rules 2.5 times, and twice, as long | 873 / 891 | 980 / 991 | | |
| A third of the neighbors in the own region | 979 / 1,125 | | | |
| Rounds of 5 ms | 1,175 / 1,464 | | | |
| **A: the cap follows the window's factor** | | 891 / 902 | 1,603 / 1,655 | 1,649 / 1,778 |
| A, and the rate estimate never falls | | | 1,755 / 1,847 | |
| A, and fewer offers as the factor grows | | | | 1,727 / 1,811 |
| **B: A, and a wide window is refilled in batches** | | | | 1,548 / 1,613 |
| B, and fewer offers | | | 1,463 / 1,649 | 1,518 / 1,661 |

In A, the factor grows while the downlink is below 88% of its rate and a near peer offers chunks for which there is no room.
In B (`288c792`), a peer is asked for as many chunks at once as the factor says. The runs of B also wrote up to four chunks in one call, which was not kept.

In the simulator (seeds 0 to 3, at most 130 nodes; the mean of each case's worst block):

| | reference | failures | attacks | sustained |
|---|---|---|---|---|
| Before | 866 | 916 | 1,150 | 988 |
| A | 881 | 914 | 1,094 | 1,017 |
| B | 882 | 920 | 1,086 | 1,046 |
| B, and fewer offers | 883 | 932 | 1,120 | 1,028 |
| Durations twice as long | 889 | 973 | 1,198 | 986 |

Longer durations for everyone cost 50 ms with failures and attacks. A and B act only on a node whose link is underused.

## What remains

With 1 core the host is full for the whole block, and a round of the event loop takes up to 150 ms. The slowest blocks are the two after crashed nodes
return: such a node also touches its memory cache, and fetches the two witnesses that it missed. A quarter of the share for those gained nothing (1,525 for 1,480).

## A fault of the method

One run with faults took 3,373 ms, and the next one, with sentries, 1,422. A relay of the run before had outlived its time by a second. Runs with one seed
have the same keys and witnesses, and all used the same ports, so the new relays learned every commitment at their start and treated no block as live.
Consecutive runs now use different ports. The earlier figures of the swarm in [host-series](host-series.md) may have had the same fault; their traces are gone.
