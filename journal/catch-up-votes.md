# Votes in catch-up

## Problem

Four of 20 members stopped a producer's event loop for 20 s with valid frames ([bug 390](bugs/bug-390-fragmented-votes-stall-event-loop.md)). Listing what else a reply can cause showed that
any member could vote by dialing ([bug 391](bugs/bug-391-dialers-vote-in-catch-up.md)).

## Every vote, majority and progress timer of the commitment store

*Voters* are the peers that the node dials permanently, or its private peers if it has no others. *Selected* peers are those, private and pending ones, and any that it has dialed.
A *dialer* is any other member. An observer is never asked, and appears in no row.

| Input | Effect | Who counted | Who counts | What a dialer can still do |
|---|---|---|---|---|
| Ready | A quorum | Any member | Selected | Be the quorum of a node that has had none for 10 s. After a known loss, the wait for every node still applies |
| Ready, after a known loss | Ends the wait for every node | Voters, any dialer | Voters, dialed members | Nothing |
| Heard a majority, `peers_digest` | A quorum by majority | Voters | Voters | Nothing |
| Three ready peers | End the wait for readiness | Known, private | The same | Nothing |
| Silence of half of the voters | 30 s at old heights after a loss | | Voters | Nothing |
| Forced | Accepting without a quorum | Any member | Selected | Nothing |
| Final; ready and open | Refuses a signature after a loss; cancels that | Any member | Selected | Nothing |
| Open | Outvotes a finality | Voters | Voters | Nothing |
| Lost | Refuses a signature; doubt at the next start | Connected known or private; any member | The same; selected | Nothing |
| Lagging | Peers without the turn do not count | Any member | Selected | Nothing |
| Deferred | Readiness skips the height | Any member | Selected | Nothing |
| Support for a removed peer's vote | No new catch-up | Any public member | Selected | Nothing |
| Hop limit | Spreads a wait | Known voters | The same | Nothing |
| Fence, passed on | Others ask again | Any member | Selected | Nothing |
| Fence, own request | A new turn asks that peer again, for 1 s | Any member | The same | Delay a turn that arrives just before its block by 1 s |
| First reply | Awaited for 1 s | Any member that dials in the first second | The same | Delay the start by 1 s |
| Full page; fence over unnamed turns | Another 1 s | The same | The same | Delay readiness, and no live turn (bugs 43, 237, 259) |
| Short page | Ends the wait for its sender | | | Nothing |
| Round of a lookup | Awaited for 1 s | Any member | The same | Delay a recall by 1 s |
| `is_final` in a lookup reply | Starts a search | Any member | The same | Make the node dial holders |
| `needs_pin` | Asks the validator for a pin | Private, configured | The same | Nothing |
| Live keys | Order the requests | Valid signatures | The same | Nothing without a producer key |
| Repair and header queries | No wait | | | Nothing |

The rows that remain open to a dialer are those that protect a lost choice. The producer, whose connection is its own dial, can be the only holder, and its claims are checked by their signatures.

The delayed quorum of a dialer is for a node whose own dials all fail. A peer has 10 s to answer first.

## Which votes end

| Event | Removed | Kept, and why |
|---|---|---|
| A peer that is not permanent leaves | Every claim | Its fence, as 16 ranges: it may return with a choice. The heights that it has covered: two peers that reconnect in turn would otherwise be awaited without end |
| A voter leaves | Its finality above the schedule | The rest: the restart of an honest gateway must not permit a signature |
| The operator bans a peer | Everything | It stays a voter that does not reply |

## Bounding the work

| Option | Result |
|---|---|
| Only charging | Rejected. A budget permits one overdraft for each identity, so 160 members get 1.2 s at once. An honest requester in debt would miss its timeout, which protects a lost choice |
| Dropping the votes of a peer beyond a limit | Rejected. An honest peer passes on the fences of a hostile one, which could so remove a holder |
| One flat limit | Rejected. 2,000 gaps need 4,000 honest ranges, and 48 peers with different boundaries then add up to 200,000 tallies |
| A limit on the ranges that are not aligned with turns | Kept. Aligned boundaries are the same for all peers |
| Reading a bounded subset or superset of each set | Kept. It errs in the direction in which the report's own limit already did |

The former limit stopped all polls of a peer, so that its readiness in a later turn was never heard. Live turns are now polled regardless.

Before the fix, in a debug build on a busy Xeon, 20 requests took 8 ms with 1,024 turns and 847 ms with 65,536. After 30 s of claims they took 358 ms instead of 2.6.
The tests now bound those ratios at 8 and 3.

## What is left

A request for catch-up passes every stored entry of a descheduled signer, and is charged for that afterwards. With tens of thousands of turns, a selected peer that answers page after page can
add ten ranges for every 128 turns beyond its limit.

The delays of bugs 43, 237, 247, 259 and 263 stay. Three ways to end them were considered, and none was built:

- **Readiness after 10 s, with the heights still awaited.** `/readyz` would stay 503, because the lowest open height is the last one paged. A start would also delete the bodies whose commitments only that peer has.
- **A limit on the pages of a dialer.** That cuts off an honest holder, which is bug 237's wrong answer again.
- **No wait for a private peer above the highest header.** A restored snapshot would then sign beside a holder that connects in time.

## One request until the `Hello`

Deleting the old catch-up also let a node send its batch of requests before the peer's `Hello`. `hosts/1000/mesh-faults` then had one read at 1,528 ms, in the block after its restarts (simulated; found by bisection).
The order of 0.5.0 is back, because a peer that is about to be refused should not get a batch. That block then takes 1,424, and the worst one 1,489. This is no gain of margin:
[that scenario moves by 50 ms with any change](backlog-beside-live-blocks.md#what-is-left).
