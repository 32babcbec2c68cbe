# A peer gains no influence by dialing a node

## Problem

Testers stopped every block with 1 KB/s of offers from nodes that had dialed the producer ([bug 345](bugs/bug-345-unchosen-peers-hold-producer-back.md)), hid a block with observers
([346](bugs/bug-346-observers-fake-the-spread.md)), and kept a read from an honest holder with a trickle ([348](bugs/bug-348-trickle-prevents-search.md)).
A review showed that 33 liars among 48 recipients suffice for a delay of seconds ([347](bugs/bug-347-majority-fakes-the-spread.md)). Three rules answer them:

1. Only peers that a node has chosen count. At an origin, those are the recipients of that witness.
2. Even they can be mostly faulty, so a quorum of an eighth can have chunks repeated, or end the scatter. Each effect is limited in time, because the quorum can be the faulty part.
3. A progress timer needs a rate.

## Every majority, median, vote and timer

*Chosen* peers are `Link::has_vote`: neither unsolicited nor observers, and in good standing.

| Place | Decides | Counted before | Now |
|---|---|---|---|
| **`transfer`, at an origin** | | | |
| Majority completion | the end of a scatter, and holding back | every peer with an offer, except standby ones | recipients; a quorum also ends it after 1 s |
| Holder counts, their share, `compute_holder_count_min` | which chunks are repeated or skipped, and who has forwarded | the same | recipients; what a quorum lacks is repeated regardless |
| `Scatter::active_at` | the end by timeout | any new offer of a roster node | recipients, and after a deadline only a sixteenth of the witness for each |
| Upper quartile of offered counts | who is behind, and gets repeats last | recipients | nobody is behind while chunks are absent |
| "Every peer has requested it"; "a peer lacks the repeat"; "no peer has connected" | a first copy without targets; the order of scatters; the wait for peers | all peers | recipients |
| Targets of a producer without mesh peers | who gets first copies | private peers and observers | observers only if there is nobody else |
| Failure count | dials | not recipients that withdraw | those too |
| Median and lowest of eight delays; the overdue majority | a recipient's timeout and suspension | recipients | unchanged. Liars can shorten the timeout to 90 ms beyond the round trip |
| Rank of candidates | the draw | a peer can only lower its own | unchanged |
| Plan and probes in a mesh; the median priority of a forecast | first copies; predicted times | configured peers | unchanged |
| **`transfer`, at any node** | | | |
| Majority completion | whether a late witness stays live | every peer with an offer | chosen peers |
| Two thirds of the near neighbors are ahead | starvation | also up to 26 that dialed | chosen peers |
| Stall timer | the search for sources | any chunk | unchanged, and a trickle searches too |
| Longest round trip of a neighbor | the first search for an old witness | any claim, up to 2 s | at most the stall timeout |
| "Waits its turn" | whether a later download can stall | behind any download that has chunks | not behind a trickle |
| Mean reply delay | request timeouts | every server | unchanged: samples and timeouts have upper limits |
| Holder counts | the order of requests to a private or upstream source | every peer | unchanged: every chunk is still requested |
| First announcer; long turns; use time | push quota; order of replies; idle close | every peer | unchanged: each has a quota, and frames keep no download open |
| **`link`** | | | |
| Votes on congestion and loss; median delay; reply clock | both rates, and timeouts | chosen peers | unchanged |
| Transit of one chunk | a rise of the downlink's rate | every sender | chosen peers |
| Gaps in padding | probes and plans in a mesh | peers that are asked for padding | unchanged: in a mesh, no observer is |
| **`strategy`** | | | |
| Median round trip of a region | the sample | all connections, as reported | chosen neighbors, with the kernel's floor |
| Budget of dials | replacements and searches | any roster node's failure | unsolicited nodes use half at most |
| Expected inbound neighbors | push targets | the first 26 of a region, or 7 | unchanged: one that withholds gets pushes last |
| Lifetime of a search target | which are kept | any chunk | unchanged: each batch displaces the least recently used |
| Median `uplink_mbit` | the scatter's rate | the roster | unchanged |
| **`protocol`** | | | |
| First page of holdings | a range's sources | the fastest peer | later pages add theirs |
| Debt of a holder | whether a range waits | without limit | 1 s |
| Three claimed holders; silence of a holder | dials of archives; its use | any claim; any chunk | unchanged: a stall or trickle dials them too |
| Median limit on `witness_len` | a gateway's limit | upstream peers | unchanged |

## Measurements

Simulated, ms at the last node, 60 MiB unless stated. "Before" is release 0.5.0 with the new adversaries. They dial the producer, and lie only to it.

| Case | Before | After |
|---|--:|--:|
| 800 nodes, a fifth beside the producer: a false spread (two blocks) | 4,647; 3,938 | 985; 1,075* |
| …inverted offers: they claim what they drop, and deny the rest | 1,988; 1,598 | 1,208; 1,042* |
| …both with a second seed | | 1,125; 1,015. Inverted: **2,116**; 945 |
| …trickled offers (four blocks) | not finished | 769 to 779* |
| 800 nodes, a far region reports a round trip of 0 | 735 | 736* |
| `attacks/false-spread`, 600 nodes | 2,426 | 1,238 |
| `attacks/trickled-offers`, 600 nodes, 1.2 MiB | 130; 127; 3,053; 1,105 | 127 to 133 |
| 800 nodes, 80 of the producer's peers fake the spread: about 33 of 48 recipients | | **1,677** |
| 800 nodes, about 40 of 48 recipients fake the spread; all of the producer's peers | 8,452; 2,284 | 2,873*; 1,676* |
| All of the producer's peers trickle its last chunks (250 nodes, 6 MiB at 100 Mbit/s): late seeds of 12, and the worst | 3, 1,619 | 0, 1,485 |

Figures with * preceded the order of absent chunks, below. The false round trips delayed no block before either; only the unit test shows that the sample moved.

**Cost for honest peers.**

| Case | Before | After |
|---|--:|--:|
| 200 nodes in six regions, three new seeds with two blocks each: mean; copies downloaded | 767; 1.015 | 767; 1.015 |
| …a fifth throttled to 200 Mbit/s | 919; 1.032 | 905; 1.034 |
| 201 nodes, 12 MiB from a producer with 15 Mbit/s. Every download trickles, and dials it | 7,308; 7,308 | 7,800; 7,602 |
| A mesh of 1,000 nodes with faults, 12 blocks | | the same times |

## Options, and what failed

- **Counting chosen peers instead of recipients** was not built. Half of the sample may be faulty, and by granting no push credit those 48 would outvote 24 recipients.
- **Ranking absent chunks with the other repeats.** The rank forgets a send after 120 ms, so chunks were sent again while others had had no repeat: about 950 sends for 600 lost chunks.
  With 300 nodes and 29 to 35 liars, three seeds took 1,622, 1,182 and 1,478, or with inverted offers 1,740, 1,386 and 1,417. The least recently sent first: 1,267, 1,178 and 1,206; 1,274, 1,417 and 1,424.
- **Failing the recipients that a quorum contradicts** was not built. Two groups that each lack the other's chunks look the same, so six liars could have every honest recipient replaced.
- **Treating a trickle as a stall** was not built. A stalled download loses its priority, and its queries make its sources serve it last.
- **Awaiting all pages of holdings** was not built. It adds the longest round trip to each range, or 500 ms beside a paused peer.
- **Wrong guess: that half of the recipients were harmless.** The review's adversary did not dial the producer. One that does outvoted them at a fifth of the roster.

## What is left

[Later changes](scatter-recovery.md#a-repeat-is-not-a-loss) shortened the delays from inverted offers and from trickling peers.

- **Liars that invert their offers can still make a block late:** 2,116 in one of four blocks with a fifth beside the producer. That run was not traced. With three quarters of the producer's region lying, 120 nodes took 1,882 to 1,997.
  Such liars look like honest recipients, and take their share of the repeats. The expected failure is `block_meets_the_deadline_if_most_recipients_invert_their_offers` in `tools/simulator/tests/promises/late_blocks.rs`.
  Untried: a larger pool, so that the faulty fifth is a third of it; and the offers of the producer's distant neighbors as a tie-break, since the fifth cannot be most of both groups.
- **About 33 liars can still make a block late, by a little:** 1,677 in the one run with 800 nodes, and none of six runs with 300. The producer must send two thirds of the witness again, and starts only after its first copy.
  A fifth beside the producer gets that many in one block of 250.
- **More than about 40 liars among 48 recipients** still delay a block by seconds: 42 took 3.2 s with 300 nodes. With half of the sample faulty, that is about one block in a million.
  If all lie, the producer has no evidence. Stall reports could be one, but they come from nodes that dial it.
- Peers that all begin to trickle just before the producer's last chunks still make a block late with some seeds ([host queues](host-queues.md#a-producer-without-spare-neighbors)).
- A quorum is at least three. If at most two recipients are honest and most trickle their offers, they keep a scatter open for up to about 10 s, and can hold blocks back meanwhile.
- A holder just above the limit of a trickle makes a read take 6 s, or 16 times its link time, if no other peer offers the witness. If only a fetch by a peer would find another holder, it is 24 s, or 64 times ([353](bugs/bug-353-slow-holder-makes-all-nodes-fetch.md)).
- A holder that backdates its frames hides its trickle ([354](bugs/bug-354-backdated-frames-hide-trickle.md)).
