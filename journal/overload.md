# Slow links, busy cores and backlogs

All figures are simulated, in ms, unless they name hosts. The corpus draws only links of the configured rate. The tests that were kept
from `d7c1c22` throttle nodes to 10 to 200 Mbit/s without telling them, and the new core failed six of those.

## A link that is far slower than configured

Three of 32 nodes at 10 Mbit/s, 1,280 KiB (1,110 of link time): up to 2,346 at first, and 1,165 in the end.

| Change, in this order | Result |
|---|---|
| Timers wait for the inbound queue; the estimate stays while the link is idle | No gain: up to 3,132. The guess that timeouts were the cause was wrong. |
| The uplink follows a slow downlink; no second request while most are unanswered; no padding or new neighbors | 1,225 to 1,336. Fifteen replies had left at 1 Gbit/s, and the node's own requests waited 1.4 s behind them. |
| Such a node declines pushes | 1,166 to 1,210; in a mesh 1,208 to 1,448 for 1,539 to 2,118. A chunk that was pushed to it had also been requested. A node with one source lost 320, so that one accepts them. |
| No repeat to a peer with an unacknowledged chunk | No gain; removed. |

With 70% of the nodes at 200 Mbit/s, the others took either 780 or 1,800. Once the fast nodes had finished, only slow ones sent reports, all of
which showed a queue, so the producer lowered its own rate before the next block. A direction in which the node moves no chunks now has no queue of its own.

A node that claims 10 Gbit/s and has 1 took 800, because the queue allowed at each peer was sized for the claim. Following the measured reply delay
gave 671. Adding that delay, where it now only raises a minimum, cost 2% more duplicates.

## A backlog

At 107 to 115% of the link, goodput was 0.49 and 0.83 in two cases, and at the same overload of the CPU 0.28 and 0.23. On 97 hosts, two nodes that fell
behind once held none of the next 14 blocks. The trace showed 57,000 announcements in 400 ms at one node.

A witness stops being live a deadline after most peers that offer anything have all of it. While the producer held a witness back, it was the only such peer.
So nodes demoted the witness, the next announcement made it live again, and they announced it again. An origin no longer counts in that majority,
and a witness becomes live only once. The origin also sends a new witness before it answers requests for an older one, which others can do.

## Hosts that wait for a core

The first run on hosts had a median of 1,754, where `d7c1c22` took 1,306 and the bare relay 1,283. A few hosts lost half of their cores to other machines.
Their replies took far longer than the 20 ms for which the request window was sized, so they pulled at half the rate of their link. The simulator did not
show this. Batches that were half as large again gave 1,322.

## A scatter that timed out while it waited

The corpus's new limit on goodput caught one block of 25,232 ms (simulated: `link-overload`, seed 1, 122 nodes, at `c6fcf33` with the scheduler of `8af2f9f`).
A scatter counted as waiting only while an earlier one had unsent chunks. Here the earlier one filled the uplink with repeats for 600 ms, so the later one
timed out before its first chunk, and all nodes requested that witness from the origin alone. Repeats now count too, and the same block takes 1,904.
