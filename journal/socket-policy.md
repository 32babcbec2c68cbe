# One socket policy for every connection

## Problem

A node's role selected its connections' congestion control and buffers: a roster had 4 MiB and CUBIC below 8 ms, a private peer BBR from 1 ms, and a mesh also 20 MiB.
A gateway fitted no role ([518](bugs/bug-518-distant-upstream-peer-is-too-slow.md), [519](bugs/bug-519-gateway-gets-cubic.md)), and nor does a roster of three.
The simulator had its own copy of the rules, without the fallback to CUBIC, so it missed [520](bugs/bug-520-rerouted-path-keeps-cubic.md).

## The rule

`crates/primitives/src/socket_policy.rs` decides from `TCP_INFO`, at most every 100 ms. The daemon and the simulator both apply it.

| Decision | Before | Now |
|---|---|---|
| BBR | From 8 ms, or from 1 ms by role | From 8 ms, or for 64 MiB after two real losses |
| Restart of BBR | Every second, or every 100 ms by role | Every second, and after 100 ms while data waits in the socket |
| Buffers of 20 MiB | In a mesh | Once a direction carries 2 MiB in a round trip |
| A stale minimum round trip | CUBIC for 300 s | The same. With random loss, a restart after 100 ms, and a new connection if the loss lasts 1.5 s |

## BBR or CUBIC on short paths

Simulated: 36 nodes in three regions, two blocks of 60 MiB, 8 seeds from 201 on. The mean of the last node in ms, and the paired differences with their standard errors.
The two columns are drafts that differ only in that choice. They enlarged buffers at 1 or 2 MiB, and did not wait for DSACKs.

| Set | Roles | CUBIC until a loss | BBR from 1 ms for all |
|---|--:|--:|--:|
| Roster | 802 | −1 ± 1 | −1 ± 1 |
| Roster, 0.1% loss | 973 | −6 ± 13 | −7 ± 14 |
| Mesh of degree 6 | 971 | +9 ± 5 | +6 ± 7 |
| Mesh, a fifth pauses | 1,071 | −9 ± 9 | 0 ± 7 |
| Mesh, jitter of 5 ms | 998 | +2 ± 4 | −14 ± 7 |
| Sentries | 858 | +3 ± 3 | +7 ± 8 |
| Sentries, 0.1% loss | 1,037 | −2 ± 14 | −22 ± 19 |
| Sentries, steal time | 1,108 | +12 ± 11 | −7 ± 17 |
| Sentries, jitter of 10 ms | 910 | **+48 ± 12** | −18 ± 9 |

The simulator slightly prefers BBR, but its pacing timer is free and never late. Real hosts prefer CUBIC. On 97 of them, private nodes had [0 of 50 late blocks against 5](hosts-401-bounded.md#bbr-on-short-paths).
On 100, with a private node's host paused for 35% of the time, the worst block took 1,315 against 1,574 (one run each); loss, jitter and reordering made no difference.
There `tcpi_rtt` was 12 to 20 ms on a path of 1 ms, so the old rule changed those connections between the algorithms in mid-block. BBR's timer also costs [a fifth more CPU time](daemon-cpu.md) on loopback.
So short paths have CUBIC until they lose packets, which reverses [an earlier decision](cubic-until-loss.md). Whether that ends the late private nodes is unproven: the 4.2 s did not recur with either algorithm.

Pauses on those hosts caused hundreds of spurious retransmissions. A loss therefore counts only if no DSACK has revoked it by the next sample.

## Buffers

A mesh with 0.1% loss, 20 seeds, 1,379 with roles: +22 ± 16 with the final rule, +39 ± 18 with a threshold of 1 MiB, and +7 ± 14 for a draft with large buffers from the start.

- Large buffers for all were rejected: any peer could hold 40 MiB of kernel memory with out-of-order segments, without delivering a byte.
- Autotuning alone needs `tcp_rmem` and `tcp_wmem`, which installations of 0.5.0 have not raised. It takes over only where `rmem_max` or `wmem_max` caps a size.
- A size that is set before the SYN fixes the window scale, at 8 MiB for a buffer of 4. So sizes follow the handshake, with `TCP_WINDOW_CLAMP`. Sockets that have not authenticated now have small buffers.
- **A cost:** behind a policer at 500 Mbit/s and 227 ms, the first block takes 1,595 instead of 1,350, and later ones 1,440 instead of 1,390 (16 seeds). The small buffers had limited the overshoot by chance. Paths of 20 and 100 ms are unchanged.

## A longer, lossy path

Ten nodes, of which one's round trips go from 40 to 120 ms, with 0.2% loss; 60 MiB, 5 seeds. The block at the step and the next three:

| Wait before the replacement | |
|---|---|
| 3 s, and a new loss | 1,889; 5,121; 3,466; 2,065 |
| 1.5 s, and a new loss | 2,402; 5,174; 1,705; 1,406 |
| 0.5 s, and a new loss | 4,247; 2,129; 1,398; 1,335 |
| 1.5 s, also between blocks | 2,824; 5,445; 1,682; 1,402 |

One block always meets cold connections. With four nodes and 20 MiB, the last rule has 872 in the third block, against 1,078. Half a second is best here, but the queue of a slow link can pass for a longer path for that long.
A loss counts only with 32 KiB or more for each lost packet, because a full queue of a slow link also passes for a longer path.
Requiring a backlog of four samples as well was meant to spare small witnesses. It spared none in 12 cases, and made the third block 440 ms slower.

The last rule was chosen first, and was wrong: two lost packets sufficed for five minutes. Now the losses must span 1.5 s ([618](bugs/bug-618-loss-burst-replaces-connections.md)).

A step below 40 ms is not reported, so its connections stay. A lower threshold was not tried. From 4 to 34 ms with 0.5% loss, the worst of five blocks of 20 MiB took 0.4 to 7.1 s with a restart of CUBIC each second,
and 0.4 to 0.6 s with one at every sample (8 seeds; [617](bugs/bug-617-short-reroute-collapses-cubic.md)).

BBR without restarts was not built: it needs 10 s to measure the path, and starves meanwhile.

## The corpus

The family `link-faults` has loss, longer paths, a briefly policed producer, slow receivers, and a gateway with near or distant upstream peers. It guards against collapses, but 0.5.0's simulator passed five sampled cases too.
A draft with slow receivers from the first block on showed another fault, also without these changes: after 10 MiB at 30 to 50 Mbit/s, such a node took up to 4.7 s for the next witness of 1 MiB.
