# Cells, duties and repair

The baseline is commit `140d608c63a4cfd6c1767e626de72852da830b82` (tag `baseline`). It already has cells, so
swarm pull alone is compared in [fixed-meshes.md](fixed-meshes.md). Figures are simulated, in ms to the last
node for 60 MiB, one seed, unless they say otherwise. Each row was measured on top of the rows before it.

## Problem

At the floor every node uploads one copy while it downloads one. Three things had to hold together: equal
load on every uplink, one-way latency per hop, and recovery from a fifth of the nodes within about 400 ms.

## Designs considered

| Design | Outcome |
|---|---|
| Swarm pull | Built. 1,300 to 1,790 at 1,000 nodes: three one-way delays a hop. Kept for repair |
| Adaptive stripe trees | Built. 1,010 to 1,190. Kept for networks without a roster |
| Cells with fixed stripe owners, and connections per signer | Not built. A failover would dial across an ocean first (three round trips, 690 ms), and a failed owner needs its cell to agree on heirs |
| Reed-Solomon parity | Not built. With a fifth down, a stripe survives five levels with probability 0.33, so every cell would have to encode again |
| Cells on a fixed graph, with duties | Built and kept: 761 to 808 |

A duty is a flag on a chunk: forward this to your cell and its children. It can be handed on for free,
because the delegate needs the chunk anyway. That one mechanism covers failed members, uneven links, sentries
and a wrong `uplink_mbit`. The price is a wider subscription: a peer may push any chunk once, not one stripe.
So duplicates need their own allowance, and a hostile member can multiply them ([floods.md](floods.md)).

## Without faults

128 nodes in one region, where one cell alone takes 600:

| Change | Result |
|---|---|
| Baseline: a duty goes to the link with the lowest reported load | 992 to 1,003. All givers chose the same link |
| Links in rotation | 844 to 924 |
| The pacer probes upwards only when saturated | 705 to 741. It had reached 1,600 Mbit/s on a 1,000 link and hid the queue in the kernel |
| The producer declines pushes and duties | 697 to 709. It offered nothing, so it looked like the idlest member |
| Members take turns by chunk index | 660 to 673 |
| A turn is skipped only at 40 ms behind, not 25 | 645 |

Wrong guess: that the least loaded member is the best delegate. Reports are 30 ms old and a duty takes
17 ms, so reacting to them made arrivals irregular and left uplinks idle. A margin of 12 ms gave 703 to 714.
The 705 to 741 row also counted a blocked socket as 10 ms of queueing; that was dropped, because without it a
later run gave 647 to 660 against 660 to 673. Pacing at 96% of the link, not 94%, gained nothing (662 to 671).
One mistake on the way: members stopped sending offers to the declining producer, which then demoted them
all (up to 1,280).

1,000 nodes, producers in Frankfurt, Tokyo and Virginia:

| Change | Result |
|---|---|
| One greedy tree | 807, 810, 776 |
| Cells of 44 | 800, 820, 790; rejected |
| Fan-out favored over depth | 822, 807, 787 and 809, 829, 806; rejected |
| More padding, or a 2 ms burst | within noise; rejected |
| The best of up to 256 randomized trees | 790, 804, 799 |
| The same, with overload counted from 40 ms | 789, 795, 788 |
| Heartbeats every 40 ms, not 30 | unchanged, with 18% fewer control messages |

After the pacer stopped probing in cells, six reference blocks were run once for each of these values, each
by itself. The start was 793 to 817.

| Value | Result |
|---|---|
| A turn is skipped at 55 ms behind, not 40 | 784 to 793; kept. Thirty blocks gave 753 to 799 in the experimental build, whose nodes share one clock, but 751 to 808 in the real one: one block still exceeds 1.3 times its floor, whatever the commit message says. Faults were unchanged within 70 ms |
| At 30 ms | 805 to 852 |
| Pacing at 95% or 93% of the link | 792 to 801, and 810 to 844. 95% is above the model's own framing; rejected |
| A burst of 2 ms | 773 to 803, but real hosts did better with longer bursts; rejected |
| Heartbeats every 50 ms, or exports up to 120 ms of backlog | within noise |

Wrong guess: that a local hop costs 2 ms. A trace of single chunks showed 9 ms, because both links of every
hop are nearly full. Depth therefore matters as much as load.

## With faults

| Problem | Change | Before | After |
|---|---|---|---|
| A chunk lost at a distant entry waited for an offer and a round trip | The giver repeats the duty on silence | 1,152 | 958 |
| The last receivers of a block have slow downlinks; their delay cut senders to 16 Mbit/s | The pacer samples all members | 2,090 to 2,269 | 1,616 to 1,627 (floor 1,372) |
| A returning node's links were cold and full of catch-up | Duties avoid cold links; catch-up prefers near peers | 1,335 and 1,121 | 1,157 and 796 |
| Whole cells down: every import waited for a push | Shortcuts | 1,382 | 968 to 1,179 |

Shortcuts do not help the block in which the cells fail (1,365), and they slow the block after a random
failure from about 810 to 881 to 930. They were measured together with a merge of other changes.

## BBR

With 16 ms within a region, CUBIC's window decayed between blocks (863 to 1,153 on 65 nodes). BBR started
at 752 and drifted to 1,125: its RTT probe stalls a path for 400 ms, and its steady state paces at a small
share of the link. A restart every 9 s removed only the first (767 to 1,023). A restart every second gave
742 to 760. On real hosts its gain was not isolated.

## Real hosts

On 65 virtual machines the first five blocks took 1,250 to 1,580 and later ones about 930, with BBR, with
CUBIC and with idle decay off. The cause was the first touch of memory, not the transport. After the daemon
began to touch chunk memory ahead, the first blocks took 890 to 910.

On 801 hosts the first attempt measured nothing: the hosts idled until their budget was spent. The second, at
`5249338`, delivered all 48 blocks on time. [useless-peers.md](useless-peers.md) has what changed in between.
