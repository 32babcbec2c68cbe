# Bug 237: a hostile producer prolonged catch-up with its own commitments

**Found by** a language model reviewing the fix of [bug 233](bug-233-paging-timeout-skips-tombstones.md). Another measured the delay of readiness on real processes.

**Symptom.** A producer sent a starting neighbor pages of commitments for its own later turn, and never finished the pass over the live heights. The
neighbor accepted no block: 1 s for every 32 commitments, or up to 48 minutes for one turn at a sentry without headers.

**Cause.** Pages with new commitments extended the wait at every height that the peer had yet to cover.

**Fix.** After four such pages that leave a live height waiting, the node asks that peer for one height at a time: around the latest header, and around the highest
announcements of two signers. An honest peer answers such a *probe* with one page. After eight incomplete pages in total, each further one ends the wait for its
height, and for no other. A height with four or more blocks is not probed, because an honest peer may need many pages there.

Pages of signers that the node's schedule excludes extend no wait, with or without probes. An honest peer with 700 such blocks at each of two heights and a round trip
of 300 ms was cut off after 3 s. In virtual time, the node then accepted a second witness. Within the turns that a request names, a page now lists one such commitment for
each of up to 64 heights, and omits the rest. It reports all of those heights, so the node asks again when its schedule changes. After 16,384 omissions, a page ends with its bucket.

**Rejected.** Requiring full pages gains only a factor of four, and a throttled honest peer has no higher rate. Counting one commitment for each height would cut
off an honest sentry that a hostile producer has filled, which is bug 233 again. Not counting a probe's full pages of excluded signers also saved the honest peer, but
let a hostile one delay a live block for 43 s instead of 10 s. Omitting excluded signers only for probes left the wrong answer without probes. Omitting all of their
commitments would weaken the node's own reports: it reports what it has dropped until finality, but passes a peer's report on to public peers for only 10 minutes.

**Still open.** Readiness and the older heights wait for all pages: 24 s for 12,000 commitments with a round trip of 220 ms. An honest peer that has received those
commitments sends the same pages, and may hold a lost choice below them, so any limit brings bug 233 back. The first live blocks wait for up to about 13 s.

A node without headers probes no live height if two other signers have announced higher ones: it accepted none of 20 live blocks in 40 s. That is a delay, and no wrong
answer. Probing around the announcements of all signers passes the test. It was not kept: any peer could then divert the probes by replaying past producers' announcements.

**Still open: a wrong answer with many turns.** The first request names only the four lowest turns. Each other turn with excluded blocks takes a page, which extends no wait. With 200
such blocks in each of 30 turns above a lost choice, and no header near it, the node accepts a second witness in virtual time. A peer of an earlier release omits nothing, so one turn is
enough there. Not tried: naming the turns below the page's first block once a peer has reported one. That would cover up to 32 turns with each page.

**Cost.** Beyond 64 heights on a page, the node has only the peer's report to pass on. The omission was not run on real processes.

**Tests.** `crates/commitment-store/tests/rules/hostile_pages.rs`. These are expected to fail: `pages_of_a_hostile_producer_do_not_delay_readiness`,
`two_later_signers_do_not_hide_the_live_height` and `peer_with_many_blocks_of_an_excluded_signer_in_many_turns_is_awaited`.
