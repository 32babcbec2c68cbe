# A swarm replaces the cells

## Problem

The core of `d7c1c22` had 14,253 lines and about 20 mechanisms on one struct, collapsed at 76% of the link, and gained a rule with
each late block. A prototype that scatters, pushes once and pulls matched it with 840 lines. All figures here are simulated, in ms.

## Versions

The first version (`c971745`) copied the prototype's rules, and took 789 on the reference network with 1,000 nodes. The corpus
(seeds 0 to 5, at most 250 nodes; median / worst) showed that this said little about smaller networks:

| Family | `c971745` | Push to a few peers in each region (`e46253c`, four seeds, at most 200 nodes) |
|---|---|---|
| reference | 1,071 / 1,519 | 831 / 947; with pushes into the own region 798 / 841 |
| failures | 897 / 1,186 | 799 / 1,246 |

- **A push to all 28 distant neighbors** needs 400 recipients. With 40, each uploads 0.7 copies of pushes beside the copy that its own
  region needs, and the producer's region finishes last. The push count now follows the size of the sample.
- **The last chunks go to near peers.** In a region of three nodes that gave each 40 chunks in 100 ms, with eight pushes for each.
  Every chunk now moves its recipient's next turn back.
- **A restarted node** saw a queue on every connection, because all were in slow start. Its rate estimate fell to a few Mbit/s, and peers
  waited a second for its replies. A connection now votes only when it is warm, and requests and pushes count its slow start.
  These two changes together (`151363c`) took `every-second-1` from 1,466 1,783 1,205 2,554 to 1,034 1,182 1,070 1,092.

## Each rule switched off alone

At about `151363c`, seeds 0 to 5, at most 150 nodes. The mean of each case's worst block; differences below 25 are noise.

| Off | reference | failures | attacks | |
|---|---|---|---|---|
| Nothing | 804 | 918 | 1,119 | |
| The origin's repeats | 799 | 2,331 | over 3,000 | |
| The push | 1,481 | 1,381 | 1,534 | |
| The sample (1% for 40%) | 1,680 | 2,270 | 1,419 | 70% gave 818, 905, 1,093, for 300 more connections |
| Padding | 1,650 | 1,523 | 1,816 | |
| Earlier second requests for the last chunks | 885 | 995 | 1,247 | |
| The same before a distant reply is due | 871 | 966 | 1,181 | |
| The wait of distant offers | 879 | 937 | 1,125 | halves the traffic between regions |
| The estimate of each recipient | 807 | 956 | 1,267 | |
| Pushes into the own region | 834 | 943 | 1,148 | |
| Fewer chunks to new connections | 804 | 965 | 1,115 | |
| Slow start in requests and pushes | 809 | 946 | 1,148 | |
| Replacing failing neighbors | 809 | 910 | 1,161 | without it, two blocks missed the deadline |
| Near recipients last | 826 | 901 | 1,095 | kept for the case without faults |
| No pushes to silent peers | 809 | 940 | 1,111 | worst block with failures 1,044 for 977 |
| The rate estimate | 804 | 910 | 1,119 | needed on [slow links](overload.md) |
| Rarest first | 810 | 928 | 1,111 | **removed** |
| Counting unacknowledged chunks twice | 807 | 925 | 1,120 | **removed** |

Charging received bytes' TCP acknowledgements to the uplink's pacer changed nothing in those families, and took sentries from 1,268 to 1,194.
Letting the recipient push every repeat, and not only that of a lost chunk, cost 49 without faults and gained 30 under attack.

## What was not achieved

The busiest node is the producer, which uploads 1.35 copies without faults (1.15 without repeats), and up to 4 under attack.
