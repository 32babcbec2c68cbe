# A restarted node's backlog beside a live block

**Three of these four rules are in the code again**, after [later work](mesh-margin.md) gained the margin that they needed. The rule on the sum of the rate limits is not.
This entry describes the first attempt, in which all four were removed.

## Problem and method

The last read of `hosts/1000/mesh-faults` was between 1,489 and 1,633 ms in [four builds](mesh-and-sentry-tails.md#a-private-peer-that-is-only-connected), at a node that had restarted 2.2 s earlier.
On [500 hosts](hosts-500.md#the-three-causes), a restarted producer and a restarted starved node were late while they fetched missed witnesses.

Figures are **simulated**, with 60 MiB on 1 Gbit/s: the mean time of the last node in ms, for the block that begins about 2.2 s after the restart. Each option was a temporary switch.

| Set | Network |
|---|---|
| Fifth | A mesh of 60 nodes and degree 6 in the six reference regions. A fifth restarts |
| Distant | A mesh of 22 nodes. One restarts, and its peers are 150 or 222 ms away |
| Near | A mesh of 10 nodes and degree 4, with round trips of 30 ms. One has missed four blocks |
| Starved | A roster of 16 nodes. One with 55 to 60% steal time has missed four blocks |
| Producer | A roster of 17 nodes. The producer has 30 to 40% steal time, and has missed four blocks |

## Causes

1. **Open requests for old chunks.** Between live blocks a node fills its window with them: 500 on long paths. A server answers live requests first, but in a mesh most of those are parked,
   so it sent old chunks whenever it could. Up to 300 arrived during one live block, and the planner reserves nothing for them.
2. **The downlink overflowed.** The servers' rate limits add up to more than the link while few replies are due. After a slow start, each server is estimated to be slow, so few seem due although hundreds are ready.
   The limits added up to 1.24 links, the queue grew from 10 to 53 ms, and all six connections then stood still for one retransmission of 220 ms.
3. **A tenth of the window is not a tenth of the link.** The window covers a round trip and 40 ms. A near, idle peer answers in a few ms, so a tenth can fill the link, and take a starved host's cores.
4. **Slow start.** See [below](#what-is-left).

## Rules that gain

No rule was designed on these seeds.

| Rule | Set and seeds | Before | With this rule alone |
|---|---|--:|--:|
| A mesh node sends old chunks to the peers that lack a large live witness at a tenth of the link, divided by its number of peers | Fifth, 20 | 1,190; worst 1,414 | 1,157; 1,248 |
| | Distant, 32 | 1,371; 8 late | 1,304; 4 late |
| | Near, 4 | 843 | 731 |
| Once the ready replies of the delivering peers can fill the downlink, their limits add up to at most 1 | Distant, 200, with the first rule on both sides | 1,233; 9 late | 1,211 (−21 ± 7); 11 late |
| A starved node requests no old chunk within the deadline of the only, large live witness | Starved, 24 | 1,578; 15 late | 1,441; 8 late |
| Nor does a producer during its first copy | Producer, 16 | 1,321; 3 late | 1,298; 3 late |

The first two together took "Distant" from 1,300 to 1,200 on 24 further seeds. The second lowers the mean, but not the number of late blocks.
With trickling peers it costs +2 ± 5. The first three rows were measured before the rule was limited to large witnesses within their deadline.
Without that limit, a backlog of small witnesses drained too slowly, and an old read over a slow line timed out.

**Cost.** Catch-up takes longer. In "Near", the last of the missed witnesses arrived 4.9 s after the restart instead of 3.6, and with a block every 650 ms after 14.4 instead of 14.1 (one seed each).
A read of an old witness at a producer or a starved node waits for the first copy or the live download, for at most one deadline.

## Tried and removed

| Option | Result |
|---|---|
| The first guess: the client paces new requests for old chunks at a tenth or a fiftieth of the link, or sends none | Fifth: 1,245 became 1,241, 1,226 and 1,239. The requests that matter are already open |
| The server waits only while the peer has live requests open there | 1,215, and 1,179 if it waits while the peer lacks the witness. Without any catch-up it is 1,188 |
| Old chunks at a fiftieth of the link | Distant: 1,234 against 1,257, with 3 late blocks against 2 |
| No pacing while the connection is in slow start, so that old chunks open its window | Distant: 1,251 to 1,288, against about 1,230 |
| The limits of all peers add up to 1, also of those that deliver nothing | −25 ± 7 without faults. But a node with four paused peers left the other two a quarter of its link: **1,950** in `hosts/1000/mesh-faults` |
| A peer counts as delivering for 40 ms; for a round trip and 40 ms | No gain in "Distant"; +17 ± 8 with trickling peers. The commit counts it for twice the sum of its mean transit delay and 20 ms |
| The limits are scaled only while the downlink has a queue | No gain. The new limits arrive after the overflow |
| They add up to 0.9 while old chunks are requested | Distant: 1,276 against 1,264 |

## What is left

| Build | `hosts/1000/mesh-faults`: the block at the pause; after the restart | `mesh/region-loss`: the worst block |
|---|---|--:|
| No rule | The worst block takes 1,493 | 1,348 |
| The first rule, in two builds | 1,489; **1,556**, and **1,505**; **1,518** | 1,339, in a third build |
| All four, and [bug 32's](bugs/bug-032-delay-step-lowers-rate.md#third-attempt) | 1,432; 1,415 | **1,554** |

With all rules, the simulator's tests, the sweep, the corpus and every other scenario that was run had their expected results. Three large scenarios of `failures/` did not finish.

The late node of `mesh/region-loss` had a backlog, and four of its eight peers paused in mid-block. For 300 ms their unanswered requests kept most of its rate limits.
It then requested those chunks again, its downlink overflowed all the same, and its last chunk was requested once more. Whether a rule causes that, or only changes the run, is not known.

Two more combinations were tried, and neither was kept:

- **The rule for starved nodes alone, or with the one for producers.** The simulator's tests pass with both, but one read of `hosts/1000/mesh-faults` takes 1,538 either way.
- **All rules, and no share of the downlink for a peer that has been silent for twice its transit delay and 40 ms.** Both scenarios pass, with 1,485 and 1,341. But the new rule gains nothing:
  on six new seeds of `mesh/region-loss` with a fifth of its nodes, the mean block takes 1,235 without any rule, 1,231 with the five, and 1,240 with all six. So that pass is chance, and no reason to keep it.

The worst of 12,000 reads in one seed moves by 50 ms with any change, and `hosts/1000/mesh-faults` has a margin of 7. These rules need a mesh that is faster by more than that.

With the rules, a node with only distant peers is still late in one run of twenty, with up to 1,935. Its handshakes take 700 to 900 ms, and each connection then needs about seven round trips of 222 ms to carry its share.
`restarted_mesh_node_with_only_distant_peers_meets_the_deadline` is the expected failure.

### The scenarios that stay late

| Scenario | Worst | Floor | Cause | Tried |
|---|--:|---|---|---|
| `hosts/97/load-520-ms` | 1,960 | About 1,010 for the last block, if a copy takes 537. It is on time up to about 550 | A copy takes about 565: each link also carries 1.3% duplicates, the acknowledgements of the other direction, and control frames. The uplinks send for 97% of the time | Nothing new: [bug 118](bugs/bug-118-late-above-link-rate.md), [rate controller](rate-controller.md#what-failed) |
| `failures/producer-restart` | 1,670 with the rules | P1's wait of 1 s for paused peers | The producer is back 350 ms before its block | Nothing: a shorter wait would weaken P1 |
| `load/uneven-links-rotations`, `load/uneven-links` | 1,567 and 1,562 with the rules | 1,481 at a distant node of 400 Mbit/s | 19 ms must cover the first request, all duplicates and the control frames | Nothing new: [bug 77](bugs/bug-077-mixed-rates-and-adversaries.md) |
| `mesh/packet-loss` | 1,507; 1,558 with the rules | 727, and about 300 for each retransmission on a path of 227 ms | A chunk from Tokyo crosses two such paths | Nearly every node halves its downlink estimate at some time, but never lowering it gives +4 ± 5. Ignoring the inbound queue too: +20 ± 29. [Earlier attempts](mesh-and-sentry-tails.md#tried-and-removed) |
