# Review of the finished system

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
- A stalled offer makes a node fetch an evicted body for its peer, up to 90 MiB/s between live blocks.
- Each peer that stops reading can pin about 1 MiB of control frames. With 128 unplanned connections and a
  full memory cache, that is near 512 MiB by calculation. It was not measured.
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
