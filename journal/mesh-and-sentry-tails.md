# The latest blocks in meshes and behind sentries

## Problem and method

The corpus has two targets for its worst block: 1,300 ms behind sentries and 1,500 in a mesh. Twelve cases of each with 100 nodes took up to 1,454 and 1,750.
A log of every request and chunk let a script follow each late node's last chunk back to the producer, and count what each uplink sent in every 100 ms.

Late blocks are too rare in the corpus to compare rules. So each cause got a set of random networks of 60 nodes in the six reference regions, with one block of 60 MiB.
Figures are **simulated** unless stated: the mean time of the last node in ms, and a paired difference with its standard error. No constant of the planner was changed.

| Set | Faults |
|---|---|
| Neighbors | A mesh of degree 6. Two or three peers of the producer, and a tenth of all nodes, corrupt, withhold, trickle or pause from a random moment of the first copy |
| Cut | The same mesh. Four or five peers of the producer pause, before or early in the block |
| Loss | The same mesh with 0.1% loss, and a producer in Tokyo or Singapore |
| Last sentry | 30% private, and 20% faulty from early in the block |
| Slow uplinks | 20% private, 20% faulty, 40 MiB, and half of the links at 700 of the configured 1,000 Mbit/s |
| Busy | 97 hosts with tunnels and up to 62% steal time, two blocks |

## Rules that were kept

| Cause | Rule | Set | Gain by itself |
|---|---|---|---|
| A producer probed each peer only at its start, unless that peer had earned credit. It gave half of its chunks to peers that had begun to corrupt, and sent 800 copies to repair 300 | It probes each peer every 100 ms. A probe goes first at the peer, and a returned one vouches for the chunks before it | Neighbors, 32 new seeds | 1,393 to 1,271 (−122 ± 54); the worst 2,690 to 1,898 |
| The only honest peer of a producer held a chunk at 606 and first sent it at 1,177, behind second copies of earlier chunks | The first reply with a chunk from an origin precedes all others | Cut, 19 new seeds | 1,578 to 1,519 (−59 ± 13) |
| The last sentry of two private nodes spent a third of its uplink on pushes, as a recipient of the scatter | While 12 private requests wait, it scatters the chunk to one near peer, which pushes it | Last sentry, 24 seeds | 1,395 to 1,309 (−87 ± 24), for 0.014 more download |

On the seeds that it was designed with, the first rule gave −89 ± 23: −239 with corruption, −101 with trickling, and nothing with withholding or pauses, which the producer
already saw. Without timers on the later probes it gave −55. Peers of 0.4.0 give a probe no priority; with only such peers the gain on the new seeds is −57 ± 53.
The threshold of the third rule hardly matters: 4, 12 and 36 requests gave −81, −82 and −76. On 20 new seeds it gave −73 ± 22.

The first rule made blocks **slower with packet loss**: +34 ± 14 over 20 seeds, and `mesh/packet-loss` took 1,660 instead of 1,594. The likely cause is that a lost packet of a
probe holds up that peer's requests. A producer that has seen loss therefore sends only the first probe. That file now takes 1,507; the set was not run again.

Probes count as wasted bytes, so P5's budget limits them. Credit that was never earned pays for about four blocks of them, and earned credit for about 25.
Counting them as useful would have removed that limit and weakened P5. A peer that answers probes and serves nobody else still passes.

## Tried and removed

| Option | Result |
|---|---|
| **Deleting `drain_kernel_queue`** | Nothing with correct rates (+4 in the set "last sentry"), but **+171 ± 19** with slow uplinks. It stays |
| Long rounds at sentries too | −1 ± 20 in the set "last sentry" and about +10 on busy hosts, for 7 to 10% less CPU time. With the other rules, 62 or 63 small witnesses of the test with CUBIC were late, above its limit of 61 |
| Draining only while TCP reports congestion of the private connection; of any two; while the rate estimate is lowered; or on a measured delay | +168; +162; +181; +144 with slow uplinks. Only the full socket shows the queue early enough |
| Draining only while the node's timers are punctual | +20 ± 15 with slow uplinks, and no gain was shown on hosts |
| A loaded sentry declines pushes, as a starved node does | Corpus: 1,360 became 1,430 to 1,600 in its worst case. Its own download slows down |
| Sentries request in different random orders, so that their private node can pass chunks between them | −20 in three blocks without faults; −7 with faults, and −1 ± 8 on busy hosts |
| A private producer prefers the sentry with fewer unspread chunks, and waits for its socket | −170 in the traced case, but −1 ± 7 over 20 seeds. With two sentries, the chunks of neither reach the other when one fails |
| Every mesh node prefers rare chunks | +7 ± 7 in the corpus, and 0.013 more download |
| Only the origin does, and its peers no longer avoid it after the first copy | +8 ± 8 in the set "neighbors". Its honest peers all request the same lost chunks |
| A second request at a holder for each of the last 32 chunks | −19 ± 9 with loss and −8 ± 6 in the corpus, for 0.013 more download. Only for parked requests: −18 ± 10. One block of `mesh/packet-loss` took 1,958 with it |
| The planner avoids starved peers | +11 ± 6 on busy hosts, and no difference in two pairs of runs on real ones |

## On 97 hosts

Virtual machines with 2 cores, as in [hosts-97](hosts-97.md), and an experimental build with switches. Each cell is one run of ten blocks of `hosts/97/sentries.toml`:
the median of the last node, the median of two thirds of the nodes, and the relay's CPU time. The two series had different hosts.

| Variant | Series with about 500 ms of steal time a block | With about 200 ms |
|---|---|---|
| No switch | 1,577, 1,099, 336; 1,632, 1,031, 319 | |
| Delegation (first series: with random orders) | 1,710, 1,094, 330; 1,681, 1,045, 318 | 1,058, 911, 262; 1,320, 978, 253 |
| And long rounds | | 1,602, 923, 244; 1,400, 916, 241 |
| And no draining | | 3,436, 960, 252; 1,448, 896, 253 |
| And both | 1,472, 1,022, 302; 1,329, 1,007, 305 | 1,335, 965, 243; 1,315, 913, 240 |

Long rounds save 4 to 6% of the mean node's CPU time. The first series suggested that both switches gain 200 ms at the last node. **The second does not confirm that.**
Its last node was nearly always the same private node, which took from 0.8 to 4.2 s with any variant. In a traced block its sentries were complete after 0.8 s, and it had little steal time.
Its estimate of its downlink fell to between 160 and 400 Mbit/s, so the frames of both sentries were delayed. Three private nodes of the first series showed the same.
**The cause is open.** The candidates are a slow path to that host, BBR's window on a short path with jitter, and a request window that shrinks with the estimate.
The runs have no TCP statistics that could separate them.

## What is left

**Both targets are still missed.** These are 20 new cases of each family, with `--seed 930000 --count 20 --max-nodes 200`. That build still had long rounds at sentries.
Its three late mesh blocks were late at most or all nodes, and were not traced.

| Family | Blocks | Median | Worst | Above the target | Late | Download |
|---|---:|---:|---:|---:|---:|---:|
| Sentries, with faults | 86 | 999 | 1,359 | 3 | 0 | 1.15 |
| Mesh of degree 6, with faults | 81 | 1,155 | 2,251 | 3 | **3** | 1.07 |

- A sentry that alone serves two private nodes needs about 1,250, and one that serves three 1,740. No rule shortens that.
- A mesh producer with one or two honest peers still takes 1,400 to 2,000. Those uplinks carry two copies or more, and P5 limits the open requests on a long path.
- A chunk that is lost beyond the producer's own peers is requested from the producer up to 700 ms after its first copy, while forecasts for it keep slipping.
- `mesh/packet-loss` stays late. One retransmission on a path of 227 ms holds up all chunks behind it for about 300 ms, and a chunk from Tokyo crosses two such paths.

## A private peer that is only connected

After the long rounds of sentries were taken back, `hosts/1000/mesh-faults` had one late read, at 1,633 ms, although it has no sentry. The testnet's probe connects as a private peer,
and any such connection cost a node its long rounds. The exception now needs a private peer that has offered a chunk of an open transfer.

That removes a side effect, and no cause of the late read. The node had just restarted, and was still fetching three missed witnesses: its downlink was busy for 804 ms of the live
block, which needs 535. The scenario's worst read was 1,546, 1,489, 1,633 and 1,493 in four successive builds, so the next change of timing may make it late again.
[A later entry](backlog-beside-live-blocks.md) has the causes, and the rules that were tried.
