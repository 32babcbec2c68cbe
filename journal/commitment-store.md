# The commitment store

**Problem.** Black-box runs against `d7c1c22` broke P1 and stopped delivery in nine ways, all in the ledger and its
catch-up. They had three roots: a cap or a timeout that decided something, a guess of the tip that one signer could
move, and a sync budget that paused an honest peer's reads. The rules were spread over `Node`, and read heartbeats,
the dialer and the cache. `72f0152` moves them into a crate that can see none of those.

## Readiness

| Option | Result |
|---|---|
| Any reply starts a timeout (`d7c1c22`) | Two restored nodes make each other ready; the producer signs twice |
| Only ready peers count | No network can start |
| A majority that includes the node itself | Starts 2 of 3 nodes, but also the two restored neighbors in a ring |
| **A majority of the peers, each of which has heard a majority of its own** | Chosen. A cold start of 2 to 8 nodes takes under 300 ms, and 8 of 10 nodes under 1.5 s (virtual time, 20 ms round trips) |

The price: of three nodes, two cannot start cold without `force-ready`. Three details closed further holes. Private peers
are no part of a sentry's majority, or three restored validators would outvote two public peers. A node without a schedule
never claims to have heard a majority, because it can pass nothing on. The timeout counts only time in which the process
ran; otherwise a pause of the node itself ends it before the queued replies are read.

Heights are confirmed from the top, so a node with an empty disk and 5,000 unfinalized blocks delivers the live block after
one round trip, and the rest follows.

### Readiness is a property of a height

`e6f2b1a` counted a peer only up to the end of its schedule, and left four ways for a restored producer to sign twice while the peers
that knew the block were stopped. The first two were reproduced on real processes.

| Fault | Rule now |
|---|---|
| A round confirmed the heights above the node's *own* schedule, so a turn that was posted after readiness was never checked | Those heights stay in a round |
| A node replied `Ready` for heights that it had deferred, so two restored nodes confirmed each other | A reply carries `last_stage_height`; a request for deferred heights gets the stage of their round |
| Lagging peers formed the majority, and one restored peer covered the height | Each member of the majority must cover it |
| A restored sentry was all of its producer's peers, so "all peers have replied" held | That rule needs a majority whose stage applies to all heights |

Rejected: lowering `last_scheduled_height` instead of adding a field. Nodes that start together would each report the others' old
limit and never raise it. Also rejected: starting a round only when the schedule grows, which would delay new turns in a healthy
network. There, the round for all higher heights ends just after the start. The price was paid where a peer had been down since the
start: the round stayed open, and each new turn waited for the rules.

### Lagging peers and dead peers

[The independent check](independent-check.md) still got a second signature, and a first block after 2.7 s. Its diagnosis, that replies were
counted and not matched by identity, was only a part. "All peers have replied" confirmed heights that none of them had in its schedule, so
a producer whose neighbors all ran and lagged signed twice with an exact count too. The same rule made one dead neighbor delay every
new turn. A reply could not distinguish "nothing was announced there" from "I could not record it".

| Option | Result |
|---|---|
| Only count by identity | Leaves the second signature, and the delay |
| Always wait until peers have the turn | Every turn without lead time costs two round trips to a majority. Not built |
| Replies carry all unscheduled announcements | One forger makes honest nodes send 4,096 of them to every peer. Not built |
| A flag for what the requester itself had announced | No third node can set it, but it misses a new identity, and a restored peer in between. Not built |
| **A flag for any announcement above the schedule** | Chosen. It is one bit of the stage byte and one stored height, so no cap can lose it |

One flag from any peer stops the confirmation of uncovered heights. Without a flag, a timeout replaces the replies of dead peers, once,
just after the start. The flag refers to the requested heights, so a peer that lags behind past blocks delays no new turn.
Quorums count only peers that the node chose: three roster nodes that dialed it first could make it ready at once.

Two more ways to a second signature came up while writing the tests (`lagging_peers.rs`, of which 8 of 9 failed before):

- A restored sentry with a short schedule dropped the block in its own catch-up, and was ready for all heights. It sets the flag too.
- Peers that missed a failover have the height in their schedule, under another producer. A flag there would let a forger stop
  catch-up for ever. They return the buffered announcements instead, only to their sender, and only after it has reconnected.

What remains. The flag and the buffer are in memory: if the lagging peers restart too, no running node has a trace of the block, and
P1's condition does not hold. A signature outside the schedule proves nothing, so a hostile roster node can set the flag at will, and
a node that starts afterwards confirms each turn by the older rules. Polling now restarts when the schedule changes, so with three
unaffected peers that takes one round trip.

## What catch-up has to drop

`d7c1c22` kept 1,024 unscheduled announcements per peer, and dropped a fifth sibling. Any buffer has a cap, so the fault
only moves. So no buffer decides anything (one was added later, see [the sweep](sweep.md)): the store notes the *heights* at which it dropped something, and repeats catch-up for them when
the reason ends (a header, a schedule, a raised witness limit, room in the store). Until then a new commitment there is
tentative. The witness limit and the full store were two more cases of the kind that no reproduction had.

## Reconciliation

Sending every unfinalized commitment to every peer cost 0.9 MB per connection at 5,000 blocks, and the receiver paused.
Requests now carry one digest per 64 heights: 2.5 KB at 5,000 blocks, and no commitment is sent if they match. An XOR of IDs
would be cheaper to maintain, but a signer can solve for a set with any XOR, and so hide its first commitment from a
restored node. Hence BLAKE3 per bucket, cached. Both ends limit the traffic by delaying their own next frame.

## No tip

The tip had four uses. Priorities now come from the header that *arrived* last, so a reorg of any depth applies at once.
Forwarding depends on a quota per signer. My first quota was one bucket per signer; a peer could then replay an honest
signer's old announcements at a node without headers, and use up the budget of its next block. There are now two: for heights
above the signer's highest, and for the rest. The burst went from 512 to 1,024 when a test with 1,000 blocks in 10 s
passed a node without headers.

## Bounded memory without implicit finality

| Option | Why not |
|---|---|
| Finalize the oldest heights (`d7c1c22`) | Deleted 15,362 confirmed witnesses |
| Spill commitments to disk | Every lookup becomes asynchronous, for a chain that has had no finality for days. Not built |
| Refuse at the limit | Right for a validator, but a sentry with only a schedule would stop after three days |

Chosen: refuse at 131,072, after expiring entries that have neither a header nor a body. Expiry closes those heights to that
signer for good, so the node cannot choose again, and takes from the signer with the most, so a flood hurts only its signer.

## Surplus commitments

`d7c1c22` closed the connection to discard the backlog. My first rule only read it: `FrameClass::Surplus` may use the part of
P5's bound that is reserved for chunk credit, about 40,000 announcements instead of 7,000 before reads pause. After 60,000,
the flooder's next block was still missing 55 s later (virtual time). So the close is back, without a penalty, after 8,192
consecutive surplus announcements for one height, which no honest node sends. Repeated floods still delay the flooder's blocks.

## Pins

A pin by root alone was ambiguous where both sides have that root; it now needs the length. That left one case: the proof
has the real root only with a false length. A pin may therefore replace a choice by the same root with another length, while
the body was never complete. A root matches bytes of one length only, so no other bytes can be delivered.

## Faults of the same kinds outside the store

The store's own 41 tests passed throughout. Running the reproductions and the older rule tests against the whole node found
more caps that decided something, all in the transfer table:

| Fault | Cause | Rule now |
|---|---|---|
| The 65th block within 1.5 s was not delivered in 5 s | 64 complete transfers were still current, and none could be replaced | A complete transfer can be replaced once its chunks are scattered |
| The same, at a producer with one peer | That peer requests every chunk, so none ever counted as scattered | Without a scatter target, a chunk that all peers have requested counts |
| 1,024 commitments for future heights stopped the next block | The set of recent commitments dropped its lowest height | It drops its oldest entry |
| 600 announcements of 1 KiB for future heights made the next block unavailable | A signer's share counted bytes, so each opened a transfer | Such a transfer costs at least a quarter of the deadline |
| A read of an old block did not end while a block arrived every 250 ms | Live bodies filled the memory cache | Reads get the memory of one body |
| A block was not fetched after a late schedule | Its header was no longer fresh | Any header that is not old is enough |

Three older tests expected what the new rules forbid, and changed with them: two restarted nodes made each other ready, a
peer without a schedule made a node ready, and a node with an empty disk kept one side although it saw both during catch-up.
It now accepts neither until a pin.
