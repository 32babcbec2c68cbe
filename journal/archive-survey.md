# An archive's survey, turns and headers

**Problem.** Testers showed on real processes that archives skip final blocks and report none missing ([bug 320](bugs/bug-320-archive-skips-final-blocks.md)), and that they have a three-day
cache's limits on turns and headers ([322](bugs/bug-322-archive-loses-turns.md), [323](bugs/bug-323-header-of-read-is-evicted.md)). Catch-up ends at finality, so an archive [deferred finality](history.md)
until each height "had a block". A header has no parent hash, so nothing that a node holds can show that.

## Learning the final blocks

| Option | Result |
|---|---|
| Keep deferring, with a stricter test for a block | Not built. No local test exists, and a stored finality cannot be deferred. The archive could also sign at a final height |
| Require the validator to post every final header | Not built. It changes the five rules, and a validator that forgets gets a false 0 |
| A lookup for each height | Not built. A lookup needs the block's hash, and 16 a second take over an hour for 65,536 |
| A survey without a stored cursor | Not built. By the frame sizes, 1,300,000 heights cost 1.5 MB of requests to each peer: minutes after every start |
| **A survey with a stored cursor** | Chosen. It sends the requests of catch-up, so a peer of 0.5.0 can answer them |

The archive asks each peer for each final height, once per connection. A height is surveyed when a majority of its known peers has answered while caught up there, or all have answered.
That only decides when the count may be 0: what any one peer lists is fetched. A new epoch repeats the whole survey, because its finality says nothing about the depth of the fork.
A changed turn repeats it for those heights.

A listed commitment is tentative until every connected peer has answered for its height, or for 3 s, because the archive may have lost another choice.

**Every signed block is stored,** since a header may be that of an abandoned branch. A producer can abuse that: up to 17 blocks for each of its heights until the survey, and 4 afterwards.
The first version had only the first limit, which let a former producer add them at any time.

**A final height without a block counts as missing.** The alternative was to trust peers that all report none. That is wrong after an outage longer than their tombstones, and a real chain has no such height.
Heights below the oldest known block do not count: a network may have adopted the relay in the middle of its chain.

## Votes for missed heights

The first survey counted every ready peer, also one that had missed the same reorg as the archive ([bug 316](bugs/bug-316-peers-vote-for-missed-heights.md)).

| Option | Result |
|---|---|
| Wait for every known peer | Not built. The count would be unknown whenever one is down |
| Store the heights that a node has seen | Not built. After the upgrade no peer would vote for an old height |
| No vote where catch-up had not confirmed the height before its finality | Not built. Nodes that restart together confirm each other without the block |
| Report the heights as lost or not ready | Not built. Those fields also decide who may sign |
| **Store the heights below the first announcement since the node connected** | Chosen. A header that the validator has posted since the start clears its height if it has a commitment, and marks it if not |

A header without a commitment marks no height at which the node was connected throughout and has the commitment of the latest header ([bug 539](bugs/bug-539-abandoned-header-cancels-votes.md)).

The first version reported only final heights. But an archive usually asks before its peers have the finality, so the open ones below the first announcement are reported too.

**What a 0 still assumes.** A voter that has no header for the height has not been cut off from the block's holders while it kept another connection, and no validator posts only the abandoned block's header after its relay's restart.

## Turns

| Option | Result |
|---|---|
| No limit on the view | Not built. Each new turn rewrites the whole view: about 10 MB at 65,536 turns. A rollback would still replace it |
| Derive old producers from the stored commitments | Not built. A failover leaves two, and an import has none |
| **One record for each turn that leaves the view** | Chosen. The highest epoch and version apply, so the order of the records does not matter |

## Cost

One machine, 5 shared cores under other load, RAM disk, three relays, three alternating runs each. The new build was that of the first version.

| | 0.5.0 | New |
|---|--:|--:|
| A new archive fetches 8,000 final witnesses of a few bytes | 32.7, 33.3, 32.7 s | 33.4, 33.5, 33.0 s |
| From its restart to 0 missing | 0.29, 0.22, 0.19 s | 0.33, 0.38, 0.36 s |
| The longest `GET /v1/status` while `PUT /v1/chain` finalizes 60,000 headers | 106, 57, 102 ms | 13, 15, 13 ms |

A first attempt with 20,000 witnesses never reached 0 with either build. The producer had only about 17,000 files, because the workload finalized faster than it wrote them.
The survey was not timed with 50 peers, or with over 66,000 stored witnesses.

## Left as it is

- **A crash lost the headers of the last 3 s,** until [bug 512](bugs/bug-512-crash-loses-recent-headers.md) was fixed. A durable post would put an fsync between a header and its read, and make a full disk refuse it. Each finality already writes all earlier headers, the validator
  sends the unfinalized ones again, and the survey needs none. So an archive loses no witness by it.
- **A relay that never got a turn passes on none of its witnesses** ([bug 135](bugs/bug-135-old-turn-missing.md)). The survey does not help: its replies prove a signature, and not a turn. An archive counts those heights as missing.
- **One unreadable final block in [a run with 176 faults](independent-check-0.5.md)** did not recur in nine new runs of another tester's load script, four of them with an archive. Its cause stays unknown.
