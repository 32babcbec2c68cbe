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
| The tenth of the link that old witnesses keep delayed live blocks | A prefetch requests nothing while the only live download can fill the link and is within its deadline |

Requests that are in flight when a live block starts still delay it: by 25 to 35 ms in the simulator, and by up to 160 ms on the busy machine, at the archive that serves the range.
No block was late. Fewer requests in flight would reduce that, and the rate of the range with it.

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
- **The delay between attempts grows fourfold,** so witnesses that nobody holds cause ever fewer searches.

The limit of the syncs in `history/archives` is 15 s. The first guess was 9 s, and seeds took up to 8.8 s.

## Retention

It counts from the lower of finality and the highest stored height, so that one wrong finality cannot empty the cache. One maintenance removes at most 64 witnesses.
The byte caps stay as upper bounds. An import is stored like a witness from a peer, so retention applies to it.

A restart with 64,000 stored witnesses took 7.9 s and 582 MiB. The end of catch-up reported the state of each, which verified its signature in the event loop, and glibc kept
the pages of the load. Without those reports, and with `malloc_trim`, it takes 2.7 s and 424 MiB.

## What is left

- A stored header has no epoch, so after any rollback a range needs `headers` for its final heights. Before that rule, it returned the abandoned branch at a relay that had missed the rollback.
- A new relay that reads 64,000 witnesses in one call peaks at 541 MiB, and at 471 in four. After the first 16,000 it counts about 40 bytes of its peers' frames as useless
  for each witness. Neither has been traced.
- A joining node reaches 131,072 heights back, the size of the commitment store, and a schedule holds 65,536 turns. An archive keeps all its commitments in memory, 1.6 KiB each.
- One connection carries about 40 MB/s at a round trip of 100 ms, the limit of its socket buffer, and 64 small witnesses per round trip.
- No range has run between hosts.
