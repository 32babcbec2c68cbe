# One priority key, and a backlog that was not slow

## Problem

Four orderings decided which witness goes first: `Class` on the link, `Precedence` among downloads in memory, `EvictionRank` among all bodies, and seven stages in the uplink.
For each chunk, the uplink also scanned every waiting peer twice, and an origin with a backlog sorted all of its peers in each stage.

## Decision

`Priority` is a class and an order (`crates/transfer/src/priority.rs`). The link and the slots use it as it is. Memory adds the classes of complete bodies and of a signer's backlog, and a body gives way to a higher key.
The uplink sorts its waiting work by urgency, and then by that key.

| Change | Replaces | Effect |
|---|---|---|
| Witnesses that are not live go by height | The time of opening, and a record of it for each evicted download | Needed for [bug 241](bugs/bug-241-evicted-download-loses-priority.md) |
| Only a read gives the class `Demanded` | The same class for each of the latest four headers | Alone, a sentry with memory for two never got the newest witness of a backlog |
| A sentry requires what its private peer announces | The latest four | Alone, the oldest still took 8.0 s. With both, the backlog arrives in order |
| Any two bodies fit in memory | Two rules for the body that is retained | No test changed |
| Without a reader, an unread body is unneeded | A rank for the first background download | No test changed |
| Private peers lead the queue of turns, and idle peers leave it | Two scans for each chunk | |
| A round decides which scatters are held back | A scan and a sort for each chunk and stage | |

Two scans remain. A scattered chunk, one in about 50, visits the neighbors to choose its pushes. A reply in a mesh compares the peers that exchange forecasts.

## What did not work

- **One order for the link and for memory** was rejected without a run. A late signer's backlog must give its memory to the next signer, but on the link the oldest live witness goes first, because validators need them in order.
- **The code did not shrink:** 2,000 lines without tests before, and 1,998 after. The orderings were a tenth of it. The rest is budgets and slot limits, each with a test of a flood.
- **Deleting the fetch that a header starts** failed two tests: a header must recover a witness that a rate limit has refused, and one below the latest heights after a reorg.
- The orderings are not the cause of bugs [232](bugs/bug-232-burst-behind-small-cache.md) and [273](bugs/bug-273-live-blocks-evict-slow-fetch.md). In both, more witnesses are needed at once than fit in memory. Their expected failures remain.

## The backlog of small witnesses

After [bug 41](bugs/bug-041-backlog-drains-slowly.md) was fixed, a script on real processes still reported 13 s: a line of six, 4 KiB every 50 ms, and the third node paused for 11 s. The guess was the order of the searches.

**The script was wrong.** Only 20 to 24 of 3,000 reads were slow, all of the seven blocks that were in flight when the pause began. It timed those from their publish, and so included the pause.
Timed from the end of the pause, as the promise is, the last read at the fifth hop took 2.8, 3.3 and 3.4 s in three runs of `5852316` (one machine), and up to 4.2 s when all cores were busy. It is due after 3.5 s.

The rest is round trips of 227 ms. In one trace, the 220 commitments arrived within 1.1 s, the newest first. Then 64 searches ran at a time, each with a query and a request. Sending the request with the query would save about 0.9 s, and was not built.
The simulated test of that line takes 2.0 s, and its bound is now 3.5 s instead of 5.
