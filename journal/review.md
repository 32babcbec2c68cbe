# Reviews of the finished system

All three are model-run reviews. The [second](#second-review) covers the code from commit 0fcd528 on, and the
[third](#third-review) closes what that one left open.

## Problem

The tests were written together with the code, so they share its assumptions. This review read the core
and the daemon without having written either: against the source of what they rely on, and for panics,
unbounded growth and ways to get an honest peer blamed. Figures are from one machine (loopback, test
profile), from the tests named below before their fixes.

## Found and fixed

| Finding | Before the fix | Test |
|---|---|---|
| **P1.** A node with a lost or restored disk became ready under an old schedule, and dropped what its peers reported about later heights. When the schedule came, the first announcement won | it accepted the other side of an equivocation | `wiped_node_keeps_its_side_although_its_first_schedule_is_old` |
| **Data loss.** Any failed disk read for a peer deleted the body, also `EMFILE`. On a producer that can be the only copy. The API's path already retried | the body was deleted | `keeps_a_body_that_a_peer_requests_while_no_descriptor_is_free` |
| A failed second publish of the same bytes made the node forget the intact first copy | `downloading`, with the file on disk | `keeps_a_stored_body_when_publishing_it_again_fails` |
| **Memory.** Sync requests were answered while their budget was in debt. One 256 KiB read holds 12,000 of them | one peer raised the peak RSS by 302 MiB | `holds_no_replies_beyond_the_sync_budget` |
| **P5.** A round executed 256 actions, but one read can cause thousands, so a pause waited behind a growing queue. Real-process flood runs found this at the same time | 55 MiB read of a 64 MiB flood; the cap is 16 | the request flood in `crates/relay/tests/node/promises.rs` |
| **Memory.** A `Decline` freed a transfer's load slots while its disk reads stayed queued | 512 queued reads after 512 requests | `requests_that_are_declined_at_once_do_not_accumulate_disk_reads` |
| Reno was assumed to be always allowed. `tcp_set_allowed_congestion_control` clears the permission of every algorithm that is not listed, and a route with `congctl lock` refuses any change. The API listener then failed, and each BBR connection was dropped every second | from the source; not reproduced, because the list is global | `stops_restarting_bbr_after_a_refusal` |

Three of these have one cause. The simulator and the rule tests execute all actions after each message,
while the daemon handles a whole read first, and a disk answers late. A budget that acts only through an
action must also be checked where the work is done.

For the P1 finding there were three options. Catching up again after every schedule update delays the first
block of a failover by a round trip, or by a timeout if a neighbor is down. Doing so only when a peer
reported unscheduled heights lets a lying peer make the node unready. Keeping the reported announcements
until the schedule covers them waits for nothing, and costs at most 176 KiB per peer, so that was chosen.

## Checked, and in agreement

| Dependency | What was checked |
|---|---|
| blake3 1.8.9, `hazmat` | Offsets are multiples of 64 KiB, so no subtree exceeds `max_subtree_len`. Lengths are checked first, so no subtree is empty. A single chunk is finalized as the root |
| rustls 0.23.49 | `verify_tls13_signature_with_raw_key` checks the transcript against the same key from which the identity is parsed. Client authentication is mandatory and resumption is off. The server picks ALPN in its own order, so equal versions never agree on the mismatch name. Key updates and alerts are capped by the library |
| redb 5.0.1 | Commits default to `Durability::Immediate`, in one phase with checksums. The integrity check on open covers the whole file. The fallback to the previous commit is caught by the sequence number in the lock file |
| Linux, `tcp_cong.c` and `tcp_bbr.c` | Selecting the current algorithm is a no-op. `bbr_init` keeps the window, resets `min_rtt_stamp` and derives the pacing rate from the window, as the restart intends. It also clears `prior_cwnd`, so a restart during loss recovery regrows the window by slow start instead of restoring it |
| Server-sent events | Data is one line of JSON, `gap` has data so that it is dispatched, and an ID of another instance gives `gap` |
| Prometheus text format | The library encodes it, the content type is that of version 0.0.4, counters end in `_total`, and no label value comes from outside |

No panic that a peer can cause was found. Every index from the wire is checked before use, and claimed
delays and loads are capped before they are multiplied. No way was found to make an honest peer commit an
offense: a commitment ID fixes the length, and a node forwards only what it has verified itself.

## Open

- Repeated offers, and one duty given to a whole cell, were open here. [blame.md](blame.md) has their fixes.
- Suspected and not reproduced: a `Decline` fails a duty and forgets the push, so a distant peer that
  alternates it with offers might draw one chunk repeatedly (`repeat_duty`). In a 48-node rule test such a
  peer got at most 2 chunks from any parent, so the code is unchanged.
- A stalled offer made every node fetch an evicted body. [evicted-bodies.md](evicted-bodies.md) has the fix.
- Faulty nodes can take all 128 unplanned connections of a node. Its planned and outbound ones are unaffected.
- Only the newest roster is stored, so after a restart the previous one is admitted only if it is the file.
- A pinned root that matches no known commitment is not stored.
- An event client that disconnects before its first event has no ID to resume from, and gets no `gap`.
- A chunk without credit is useless and no offense, because a `Decline` is not acknowledged.

## The checker's rules after their corrections

| Change | Judgment |
|---|---|
| The flood cap applies to every period: 16 MiB, plus 64 KiB for each second beyond 60 | The same total as the promise, and it also catches a flood that starts late. Unused allowance carries over, as in any token bucket. It trusts the relay's count; the flooder's own count is excused 16 MiB per connection |
| A wiped node may switch sides if every neighbor but the producer had an outage within 2 s | Looser than P1's wording, but no design can do better without an honest neighbor. It is stated in the promises |
| `undelivered` needs a running holder at the end; otherwise `missed_deadline` | Both fail a run. **The random sweep fails on `missed_deadline` only with `--deadline`**, so by default it does not enforce P3's deadline |
| A slow downlink's backlog makes a node not due | Within "links too slow for the bytes" |
| The witness of a bogus commitment may be delivered; an equivocator may get `invalid_witness` | Not looser: the bytes must still equal the signed ones |
| An isolated producer's failed publish is only `no_due_node` | Not looser: the run still fails, and such a producer must refuse to sign |
| `producer_down`: no honest node held the whole witness (unchanged) | **Looser** than "never uploads one full copy": a copy that was spread over several nodes and never assembled is excused |

## Second review

The method was to read all of `crates/protocol`, the network, API and storage code of `crates/relay`, and the
verification in `crates/commitment`, and to ask of each frame what it costs its sender, what it makes the receiver do,
and what the receiver's honest peers then see. Each finding has a test that failed before its fix, unless the table
says otherwise. Figures are from those tests, in virtual time or on loopback.

| Finding | Before the fix | Fix | Test |
|---|---|---|---|
| **P3, P2.** A signer announces its future heights. Every node forwards them to every peer, and charges each peer for the repetitions | 19,900 commitments: three of five honest nodes did not deliver the current block in time | A rate limit per signer, away from the tip | `commitments_for_future_heights_exhaust_no_budget_between_honest_nodes` |
| The same commitments are repeated on every new connection, and forwarded by a node that catches up | 613 kB of useless bytes from one honest node, for 4,900 | Catch-up forwards within the same limit. A ready node reads one page of them | `future_commitments_that_one_node_holds_do_not_spread_by_reconciliation` |
| **P1.** An empty reply started the 1 s timeout of catch-up, and an honest reply of many pages was still on its way | a wiped node took the other side | A page with new commitments restarts the timeout | `empty_reply_does_not_end_catch_up_while_an_honest_one_makes_progress` |
| **P5.** The transport excused 22 bytes of TLS for each frame, and the core did not charge them. A frame can have 5 | 21.2 MB in the first minute | The core charges them | `flood_of_any_well_formed_message_is_capped`, whose harness now counts them |
| **P5.** Requested padding was free in frames of one byte | 28 bytes read for each byte of credit | A short frame is useless unless it is the last | `padding_in_frames_of_one_byte_is_useless` |
| **P5.** A comment said that a handshake reads 22 KiB. rustls buffers 64 KiB for each message, and a refused connection paid for none of it | 48 KiB read, and waiting for more | 24 KiB, of which all but 2 KiB are charged | `ends_a_handshake_that_exceeds_its_byte_limit` |
| **Memory.** hyper buffers a request head up to its buffer size, before the token is checked | 39 MiB for 400 connections; 1 GiB at the limits, by calculation | Heads of 8 KiB, and 8 KiB buffers on the metrics listener | `buffers_no_long_request_head_for_a_client_without_a_token` |
| **Memory.** A peer that asks for sync replies and does not read | 751, 948 and 1,005 KiB for each of 24 peers; 170 of them would pass 512 MiB | A queue of 512 KiB: 746, 543 and 551 KiB | none: the figure varies too much |
| **P3.** A stalled download that was evicted got no backoff, so bodies that nobody has evicted each other for ever. Siblings that had lost to a header were retried until finality | 196 evictions in a minute | Eviction counts as a failed attempt, and such siblings leave the queue | `surplus_bodies_are_not_fetched_again_once_a_header_names_another_block` |
| Nine peers that request stored bodies could close a live transfer with its queued pushes | closed | Live transfers are closed last | `requests_for_stored_bodies_do_not_close_a_live_transfer` |
| A sync request of 21 bytes could make a node visit every descheduled commitment | all 399 | They count toward the page | `page_of_a_sync_reply_visits_few_descheduled_commitments` |

The first review checked each budget against a hostile sender. The first two rows are about honest senders: whatever
a node must forward, its peers must be able to afford.

| Options for the future heights | Outcome |
|---|---|
| One free repetition per peer for each admitted commitment | Rejected unbuilt: nobody is cut off, but a full ledger still costs each node 1.6 s of signatures and 270 MB of upload, by calculation |
| A cap on the count per signer | Rejected unbuilt: a sentry that starts with tip 0 would fill it during catch-up, refuse every live block, and never move its tip |
| One rate for all signers | Rejected unbuilt: one signer could keep the current producer's blocks from a node whose tip is stale |
| A rate per signer (kept) | One burst is 104 kB on each connection. Five signers at once can still make honest nodes flooders for 5 s, by calculation |

### Two timelines for one block

One system test failed in about 1 run of 40. A node that catches up takes the first commitment tentatively, and gives
it up if a conflicting one arrives before it is ready. Timelines are keyed by commitment ID and listed by block, so
the pinned side got a second one, in an order that depended on the digests. Commit 8e51d24 searched for the stale one
on insertion. The cause is that `discard_commitment` did not remove everything that belongs to the ID, and it now
removes the timeline. A search for other state that outlives its commitment or connection found three siblings:

| State | Effect | Test |
|---|---|---|
| `Entry::is_stored` of the discarded choice | its file was not deleted, and its entry was never pruned | `stored_body_of_a_choice_that_catch_up_discards_is_deleted` |
| A source's bytes from an earlier connection | `timeline` listed the peer twice during a download | `timeline_lists_a_source_once_after_it_reconnects` |
| `Timeline::completed_at` of an evicted body | each further download was counted in the histogram with the first one's time | `download_histogram_counts_a_witness_once_although_it_is_fetched_again` |

### Socket buffers and the flood cap

P5 bounds the bytes that a relay reads, whatever the kernel holds. Only the checker's second test, on the flooder's own
count, must allow for buffers. A loopback connection that nobody read accepted 8.0 MiB with buffers of 4 MiB, and 39.75 MiB
with the 20 MiB of a fixed mesh, so 16 MiB could have reported a relay within its cap. Smaller buffers would cost the
deadline ([fixed-meshes.md](fixed-meshes.md)). A later connection of the same flooder is paused at once, with 128 KiB, so the checker
allows 24 MiB more once per relay process, and only in a fixed mesh.

### Checked, and in agreement

| Dependency | What was checked |
|---|---|
| rustls 0.23.49, tokio-rustls 0.26.6 | The verifiers are unchanged. The handshake stops reading at the first plaintext, so a relay's own needs at most one record and one read of 4 KiB beyond its messages |
| hyper 1.13.1 | `max_header_size` is checked after each read of a partial head, and again for a complete one |
| blake3, redb, server-sent events, Prometheus | Read again in this code only, with the first review's conclusions. The new creation of a database renames a complete file, and syncs the directory after its first commit |

No panic that a peer can cause was found. `false_claims.rs` lets a fifth of a network falsify every hint, with overflow
checks. With 40 MiB and eight seeds its worst block took 980 ms in cells and 740 ms in a mesh.

The most expensive frame that was timed is an empty request that cycles through
stored bodies of 60 MiB: 3.2 µs each, 345 ms for a whole budget (release build, 40 peers). Five others took 0.07 to 0.3 µs.

### The changes after 41666e6

They were read in the same way up to b753e55. No panic, unbounded growth or false blame was found. These findings come
from reading alone. The authors of the code fixed them, and the review did not reproduce them.

| Finding | Fix |
|---|---|
| A quarter of a cell could claim a queue age of 1.5 s, and so stop its repair | The cell's lag is capped by that of its fast members |
| Failing dials postponed the origin's timeout without end, so it never offered the body | They postpone it up to a witness age of 1 s |
| On slow links, members that claimed a duty cost of 0 could take every turn | A member as fast as this node keeps its turn |
| The arrival rate of a silent parent never decayed, so the downlink seemed full | It decays |
| The downlink's rate overflowed once 18 TB had been received | A saturating product |

At b753e55 all eight fuzz targets ran for 61 s each without a finding (`FUZZ_SANITIZER=none fuzz/run 60`; `node` had 39,356 inputs).
The `handshake` target had first died of SIGPIPE, which the daemon ignores, so `fuzz/run` now ignores it too.

## Third review

### What the second review had left open

Real-process figures are from one shared machine at a load of 30 to 40.

| Item | Reproduced | Outcome | Test |
|---|---|---|---|
| A signer that keeps to its rate fills the ledger with future heights | With 32,768 commitments a start verified them for 2 s, and catch-up took 7.2 s at a round trip of 20 ms | A node that gets live blocks at its tip refuses them beyond 2,048 commitments. A node whose validator lags sees no such blocks, so it keeps relaying | `signer_that_keeps_to_its_rate_does_not_fill_the_ledger` |
| 50,000 surplus commitments delayed the producer's next block by 13 s | Earlier, with six processes | 96 ms; [floods.md](floods.md#a-producers-surplus-commitments) has the options | `next_block_is_on_time_after_surplus_commitments_beyond_the_budget` |
| Future heights displace the timelines | From the code | The timeline farthest from the tip is removed | `commitments_for_future_heights_displace_no_timeline_near_the_tip` |
| The API drains bodies without a token | 800 connections raised the peak resident memory by 268 and 303 MiB | 18 MiB with 32 drains at a time; the limit is now 16. A connection without a token ends after one response, so pipelining cannot grow its buffers either | `drains_few_request_bodies_for_clients_without_a_token` |
| A full disk keeps a key for each removed evidence item | From the code | A removal cancels the unwritten item. Pruned commitments still leave two keys per block | `removal_cancels_only_evidence_that_is_not_written` |
| The cache of trees grows with the cube of the cell count | From the code | 64 trees per root: 50 MB at 20,000 nodes, by calculation. Up to 64 cells nothing changes | `ignores_further_leaf_cells_once_a_root_has_its_limit_of_trees` |
| A private peer makes its sentry the origin of a foreign witness | With one chunk every 50 ms, the sentry held 40 MiB about 100 ms after its cell | Harmless and unchanged: an origin that lacks chunks still gets them | `private_peer_cannot_delay_its_sentry_by_handing_over_a_foreign_witness` |
| A private peer that does not read keeps its sentry's background transfers waiting | Not run | Unchanged. The operator configures that peer, live blocks are unaffected, and other nodes serve old ones | |
| Two peers fake packet loss for all paths of a mesh node | Upper bound, with loss assumed at every node: the worst blocks of `mesh/pause`, `withhold` and `trickle` rose by 180 to 310 ms, to at most 1,647 | Loss is assumed for all paths only if half of the long ones had holds. Not measured again | |

### A live read beside reads of old blocks

On hosts one validator's read ended 536 ms after its relay held the witness, while it caught up. In the core a live block already
has priority. But all responses share the API's thread in equal parts. With a relay on two cores and 60 MiB, ten reads each:

| Read of the newest block | Before | Older reads yield while it copies a backlog |
|---|---|---|
| Alone | 24 to 50 ms | 23 to 35 ms |
| Beside seven reads of older blocks | 113 to 243 ms | 55 to 129 ms |
| The last of those seven | 211 to 343 ms | 230 to 339 ms |

Yielding during the whole live read was not built: a stream lasts as long as the download, and a late header must be served within
250 ms. The validator's own copies and hashing share its cores too, which no relay can prevent. The hosts run was not repeated, and no
test asserts this speed. The other delay, by replies to background requests, is in [evicted-bodies.md](evicted-bodies.md#wrong-guesses).

### The changes after 4d3baec

The changes to the core up to 957e3b7 were read for panics, unbounded growth, false blame and lying peers. The review's own changes had no
second reader. No panic, growth or false blame was found. For false offers, a fifth of 177 simulated nodes were patched to offer chunks
at twice the link's rate before they had them. The figures are the median node of the slowest region, in three blocks of one seed.

| Finding | Evidence | Outcome |
|---|---|---|
| One member's offer stopped the distribution of a duty, and a few such offers detached a member | 759, 779, 908 before those rules; 1,131, 1,143, 1,132 with them | Both rules ask for more evidence: 840, 876, 888 |
| Gaps were requested on a full downlink | Reading | Fixed |
| If every disk took over 80 ms, all nodes of a mesh would withdraw their routes | Reading | Only a node that has chunks does |

### Open after the third review

All are from reading, and none was run.

- Peers that dial a producer's relay vote on the coverage of its witness, and count among the peers whose loss suggests an attack. Faulty
  nodes can so make it send again or scatter. Ignoring such peers would also ignore the honest nodes that dial it when a block stalls.
- A `Decline` resets the probe of a mesh peer, which can then draw one probe in each tick and keep others from being probed.
- `stripes.rs` and `first_copies.rs` each decide whether a chunk has returned to the root, with different filters.
