# History: retention, archives, imports and ranges

[The manual](../docs/history.md) says what they do, and [Performance](../docs/performance.md#history) has the current figures.
"Busy" is a virtual machine with 32 cores (Intel Xeon) and a load of 50 to 80.

## Problem

A node that joined late read 108 small witnesses a second. Each read waited for its own query, offer and request, and nothing was fetched ahead of the reader.
Retention was a number of bytes, so nobody knew how many blocks a network held. A witness that every cache had evicted was gone, even if an operator had a copy.
A node that sent the chain's finality before it read got `pruned` for witnesses that its peers held.

## A range is a window of ordinary downloads

`POST /v1/sync` tells the core which blocks come next, and the core opens their downloads as it would for a read. They have the priority of any old witness in the one scheduler.
The response is a sequence of single reads, so it has the same checks: the validator's header, the schedule, one commitment, and verified chunks.
The relay keeps nothing about a range after the call. The client resumes by asking for the remaining heights.

| Option for finding the bytes | Result |
|---|---|
| A query to every neighbor for each witness, as for a single read | Rejected by arithmetic: 80 bytes at 1,000 a second, against a budget of 24 KiB/s for a peer's control frames |
| Raise that budget | Not tried. It bounds what one peer can make a node do, and a 0.4.0 peer would still enforce the old one |
| **A bitmap of the stored heights, 4,096 to a page, and requests without a query** | Kept. The reader mirrors the holder's budget, so that it never exceeds it |

The bitmap is a hint. A wrong one costs a timeout, and then the ordinary query follows. A peer without the extension gets that query at once: 40 to 50 small witnesses a second from 0.4.0.

| Found while measuring | Change |
|---|---|
| A completed witness was offered to all holders, which count such offers as useless bytes: 2 MB in a sync of 64,000 | No offers for a witness that was requested without a query |
| A stalled prefetch started a search, and each queried node then fetched the witness: 1.15 copies per node in the corpus | It waits 2 s for the archives, and a silent holder is used last |
| One distant archive as the only holder: 237 Mbit/s at a round trip of 100 ms (simulated) | With fewer than three holders, the reader dials more archives |
| Stored witnesses did not count toward the window, but their copies in memory were renewed. They filled a cache of 32 MiB, and 7 of 168 ranges timed out at their first witness | They count while they are in memory |
| A private node stalled forever while its sentries read the same range. They had released a witness of their bitmaps and were fetching it again, so they rejected chunks without a `Withdraw`. Their later offers repeated the assumed ones, and did not count | The query of a stalled prefetch forgets the assumed offers |
| The tenth of the link that old witnesses keep delayed live blocks | A prefetch requests nothing while the only live download can fill the link and is within its deadline |

### Requests in flight

A live block waits for the replies that are open when it starts. The ordinary window is the round trip and 40 ms of the link, and all of that waited at the archive.
A prefetch now gets the round trip, the event loop's delay and a quarter of `queue_us`, 5 ms. A small witness counts with its length, and not as a whole chunk.
The figures are simulated: `history/large-range` with seeds 1 and 2, against the same run without its sync.

| Queue of a prefetch, ms | Delay of the five live blocks, ms | The range, s |
|--:|--:|--:|
| 40 | 21 to 74 | 11.6, 11.4 |
| 10 | 0 to 4 | 11.5, 11.4 |
| **5** | -1 to 0 | 11.6, 11.4 |
| 2.5 | -2 to 1 | 11.9, 11.6 |

With real processes in network namespaces, on 8 reserved cores, the delay fell from 62 to 239 ms to -1 to 18, and the range took 11.1 s instead of 11.4 (one run each, at the same time).
In the simulator at a round trip of 20 ms, the delay fell from 25 to 39 ms to 5 to 10. What is on the path cannot be recalled. Cancelling the open requests was not built:
the only frame for it is a forecast, and its rejects count as refusals.

### Which block a range reads

A height without a header in the request first meant the relay's only header there. A relay that had missed a reorg then returned the abandoned block.
Refusing only after a rollback, or beside a second header, left that case open. Headers have no parent hash, so no rule at the relay can close it.
The request now needs a header for each height. That removed the selection, and the error `ambiguous_block`.

### Memory

A new relay that read 64,000 witnesses in one call peaked at 550 to 596 MiB, of which 130 appeared in the first three seconds. `heaptrack` showed the records of the request's headers:
they are deferred, so all 64,000 were one commit, at 1.5 KiB each. Any call that posts headers now awaits a commit after each 2,048, and the peak is 448 to 456 MiB, from 411 to 417 before the call.
`malloc_trim` after large commits gained nothing. Posting the headers as the reader advances was not tried: each would replace the latest header, by which the relay ranks live blocks.

## Finality before the read

A node admits no commitment at a final height, because it may have forgotten which one it chose there.

| Option | Result |
|---|---|
| The relay lowers its own finality | Rejected: finality is the validator's statement, and lowering it needs an epoch |
| Any final height with a header becomes deliverable | Rejected: two existing tests failed, which expect `pruned` for such a read |
| **A range or an import recalls the commitment, like a peer that needs it** | Kept. The tombstone decides, or else the only commitment that the peers have or had |

The recall has the budget of lookups, so it gives 16 to 21 blocks a second. The error of a single read names both ways on: the range call, and a lower finality with a higher epoch. Neither needs a restart.

## Archives

The roster marks an archive, so every node knows them without a setting, and the roster's signature covers the list. The field is absent when false, so old rosters keep their signatures.
A 0.4.0 node that is offered a roster with the field keeps its own and warns. In a run with that release it gave no penalty and counted no useless byte.

- **Archives are dialed like the targets of a search,** and never become neighbors. A sync changes no route of live witnesses.
- **An archive defers finality until it has caught up** on 65,536 heights. The alternative, admitting commitments at final heights, would have been a second admission rule.
- **It also defers finality at a height without a known block,** and catches up again in a new epoch. An independent check had found archives that were cut off,
  or down during a rollback, with a gap that `status` did not show.
- **The marker `bodies/archive` keeps it an archive.** Otherwise one wrong roster would evict everything.
- **It counts a missing witness at once,** unless that is live. It first counted from the first attempt, 5 s later, so a wiped archive showed 0. Before it has caught up, 0 is `null`.
- **The delay between attempts grows fourfold,** so witnesses that nobody holds cause ever fewer searches.

The limit of the syncs in `history/archives` is 15 s. The first guess was 9 s, and seeds took up to 8.8 s.

## Retention

It counts from the lower of finality and the highest stored height, so that one wrong finality cannot empty the cache. One maintenance removes at most 64 witnesses.
The byte caps stay as upper bounds. An import is stored like a witness from a peer, so retention applies to it.

A restart with 64,000 stored witnesses took 7.9 s and 582 MiB. The end of catch-up reported the state of each, which verified its signature in the event loop, and glibc kept
the pages of the load. Without those reports, and with `malloc_trim`, it takes 2.7 s and 424 MiB.

## What is left

- A joining node reaches 131,072 heights back, the size of the commitment store, and a schedule holds 65,536 turns. An archive keeps all its commitments in memory, 1.6 KiB each.
- One connection carries about 40 MB/s at a round trip of 100 ms, the limit of its socket buffer, and 64 small witnesses per round trip.
- No range has run between hosts.
