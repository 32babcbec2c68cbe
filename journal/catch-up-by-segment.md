# Catch-up by segment

## Problem

Catch-up had one open request per peer, and a page could end anywhere. So the requester had to guess whether a short page was honest. The guesses were
three classes of progress, urgent passes, probes of single heights, an overdraft, and a limit of 10 s. Each wrong guess either let a hostile peer delay
live blocks, or cut off the only honest holder (bugs 233, 237, 247, 250, 259). Reports had 16 ranges for any number of turns (277, 285).
Every frame tallied all votes again: 680 of 980 CPU seconds in a simulated start of 3,000 nodes (246).

## Decision

| Rule | Replaces |
|---|---|
| A reply lists only the producers that the request names, and fences whatever else it knows | Samples of excluded signers, limits on omissions, four ways to choose turns |
| Each request has 1 s. Only a page with 256 valid signatures of the named producers earns another request | The classes of progress, the limit of 10 s, the overdraft |
| Up to eight requests are open, and each live turn has its own | Urgent passes and probes |
| A reply replaces its sender's share of a difference array of counts | The tally over all votes, and the limits on tallied ranges |
| A list has one more range for each named turn | Merged gaps that marked the turns between them as lost |

The quorum, the timeouts and the refusals to sign are unchanged, with two additions. No first quorum forms under a roster below the view's `roster_version` (128).
A new store disregards a peer's finality only if more of its voters have the height open (225).

## Where the first design had holes

- **One request for each turn and bucket** needs 2,048 requests per peer after three days without finality, and an unbounded number for a turn that ends at
  `u64::MAX`. A request now has up to 128 turns and 256 digests. Unnamed turns with equal digests need no request at all.
- **No timeout after a full page** lets any peer replay one such page and block those heights until finality. So does an honest holder that crashes after it.
- **One vote for each segment** is too coarse. A peer's schedule, finality and removal all end within a bucket, and existing tests need height 4 confirmed while 5 waits.
- **New frames** would have delayed the dialer's first request until `Hello`, by up to a round trip, and left two code paths. The old frames have every field. The
  extension changes only the rules, and the server knows it in time, because the requester's `Hello` precedes its request.
- **"A silent peer is skipped until it replies"** lets 160 roster members dial one after the other, and add 1 s each. A peer that the node did not choose and that
  dials late is not awaited. After the first second, a new connection is asked for the live turns first, so that reconnects cannot avoid them.
- **One live height for each signer** failed `live_block_is_accepted_before_the_heights_above_and_below_it_at_every_hop` with 450 ms: commitments that a peer
  forwards from its own catch-up displaced the live one. Each signer now has four buckets.
- **A busy holder missed the timeout through its own budget.** With 120 wiped peers, each got a page of the shared 4 MiB/s only every 1.5 s, and one accepted a second
  witness. 0.4.0 did so with 200. Each identity now has 128 KiB/s of its own, instead of 16. That lets 160 hostile members take 20 MiB/s more of one node's uplink.
- **An attacker chooses its extensions.** The first tests gave it `segment`. Without it, empty pages earned 10 s, and the flooder's own announcements took the only
  open request. Empty pages now earn nothing, and the producers of the live turns take turns.
- **A rollback revived the refusals of a first start**, at heights that the node had seen while they were open. Finality now ends them.

## The fault model

[One witness per block](one-witness-per-block.md) shows that no rule can do better without an input from outside: a holder's reply, the validator's `witness_root` or
`roster_version`, or an import.

`fault_bound.rs` tests the bound with random topologies, lost disks, views and hostile peers. 2,000 further seeds passed. Each of five removed rules fails it within 52 seeds:
reopening a fence, asking again for a fenced turn, restarting the timeout after a full page, voiding an open request after a new turn, and repeating dropped items.

## Costs

One node restarts and gets a header. Simulated links with a round trip of 100 ms, and 1,440 turns. CPU time is that of the node and its peers in one thread of a
busy Xeon, without the load of the store. Three or six runs each, with 0.4.0's rules before the semicolon.

| Start | Ready after (ms) | Requests | CPU time (ms) |
|---|---|---|---|
| 45 peers, 100 blocks | 100; 100 | 45; 135 | 4.5 to 5.1; 4.5 to 7.7 |
| The same with a new disk | 100; 100 | 45; 135 | 13 to 15; 14 to 22 |
| 240 peers | 100; 100 | 240; 720 | 55 to 59; 23 to 32 |
| 4 peers, three days without finality (129,000 blocks) | 1,000; 800 | 40; 44 | 236 to 449; 195 to 388 |
| The same with a new disk | 101,900; 50,500 | 4,076; 2,060 | 11,000 to 12,100; 11,500 to 12,800 |

The next block's height was confirmed after 100 ms, or after 150 ms in the last row with the new rules. There, verifying the signatures takes most of the CPU time.

The two further requests per peer are those of the live turns. A hostile peer that replays 2,000 known commitments delays readiness by 7 to 10.5 s (the limits of its test) instead of 28 s.

On real processes, a wiped relay recovered 700 choices in 280 turns from its only holder, and reported the conflict that its other peer offered. That held for both
orders of 0.4.0 and this version, also after a failover or finality at the holder, and with a late schedule.

Of sweep seeds 1 to 1,300, 17 have late blocks with both versions, and none breaks another promise. Seed 188 was late only with the new rules. It has CUBIC on
lossy paths of 227 ms, where any further frame shifts the simulated losses: with 40 other loss seeds, that scenario failed 22 times, and 24 times with 0.4.0.

## Open delays

Both were seen on real processes, and neither gave a wrong witness. The first is [bug 292](bugs/bug-292-pin-waits-for-next-lookup.md), which is fixed. The second did not recur in a [retry](known-issues-retry.md).

**An equivocated block behind sentries.** A private node and its two sentries lose their stores. A second private node, also wiped, tells the sentries that the heights are
final. A hostile peer of the sentries has a second witness of each of eight blocks, which the first node reads in sequence, with `witness_root` in the headers.

| Case | Seconds for eight reads |
|---|---|
| No second witness | 2.7 |
| Second witnesses, in two runs of one binary | 5.2 and 10.1 |

The sentries have pruned these heights, so each read starts a search. The sentry gets the proof of equivocation 0.2 s into it, and the download follows 1.0 s after the
proof. A block whose proof arrived before its read has no such delay. The number of those blocks varies between runs: in the run of 5.2 s, four reads took 1.3 s each.
Which timer causes that second is not established.

**A damaged store and a validator in an abandoned epoch.** In one random fault history, a node started with a damaged store during a rollback, and was unready for 8 s.
Two of its four peers had rolled back, a third was down for the first 2.6 s, and its own validator stayed in the old epoch. Reads with header roots succeeded meanwhile, and
it became ready without a call from its validator. After a known loss, a node needs a ready peer that has its turn. The hypothesis is that the peers' new schedules
named other producers there. The history was not reproduced.

## Size

`sync/` went from 2,763 lines to about 2,450, and the estimate was 1,500. 101 of the lines that left are `HeightSet`, which only moved. It had omitted the exchange itself, and each clause of P1 has fault tests.

| Part | Lines |
|---|---|
| Requests, budgets and the order of replies (`client`, `session`, `mod`) | 560 |
| Answering (`server`, `page`, `report`) | 400 |
| Repair, header queries, and lookups at peers of 0.3.0 (`repair`, `queries`) | 210 |
| Segments and full pages (`segments`) | 225 |
| Votes, sums, quorum and timeouts (`vote`, `tally`) | 520 |
| Confirmed heights, readiness and rosters (`catch_up`) | 440 |
| Refusals to sign (`recovery`) | 85 |

Across those files, by estimate: the refusals to sign take 175 lines, the waits for private peers and after a loss 85, removed and forced peers, equal peer sets and the first
roster 130, and the support of 0.3.0 120.

Three merges were considered, and none was built:

- **Repair as a request for segments** would save an estimated 130 lines. But a running node would then take fences and tombstones from every reply, so any peer could
  impose a wait on it at any time.
- **One wait.** The wait for a private peer has a timeout, and that after a loss has none. Either rule alone brings back bug 12 or keeps a new network from starting.
- **`rangemap` without `HeightSet`.** That type is already only the set operations on it.
