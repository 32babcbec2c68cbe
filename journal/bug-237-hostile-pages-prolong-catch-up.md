# Bug 237: a hostile producer prolonged catch-up with its own commitments

**Found by** a language model reviewing the fix of [bug 233](bug-233-paging-timeout-skips-tombstones.md). Another measured the delay of readiness on real processes.

**Symptom.** A producer sent a starting neighbor pages of commitments for its own later turn, and never finished the pass over the live heights. The
neighbor accepted no block: 1 s for every 32 commitments, or up to 48 minutes for one turn at a sentry without headers.

**Cause.** Pages with new commitments extended the wait at every height that the peer had yet to cover.

**Fix.** After four such pages that leave a live height waiting, the node asks that peer for one height at a time: around the latest header, and around the highest
announcements of two signers. An honest peer answers such a *probe* with one page. After eight incomplete pages in total, each further one ends the wait for its
height, and for no other. A height with four or more blocks is not probed, because an honest peer may need many pages there.

That fix cut off an honest peer with over 1,024 blocks of signers that the node's schedule excludes at the probed heights. In virtual time, the node then accepted
a second witness. A probe now marks its turn with the highest `version`, and the reply omits those signers and only reports the height.

**Rejected.** Requiring full pages gains only a factor of four, and a throttled honest peer has no higher rate. Counting one commitment for each height would cut
off an honest sentry that a hostile producer has filled, which is bug 233 again. Not counting a probe's full pages of excluded signers also saved the honest peer, but
let a hostile one delay a live block for 43 s instead of 10 s.

**Still open.** Readiness and the older heights wait for all pages: 24 s for 12,000 commitments with a round trip of 220 ms. An honest peer that has received those
commitments sends the same pages, and may hold a lost choice below them, so any limit brings bug 233 back. The first live blocks wait for up to about 13 s.

A node without headers probes no live height if two other signers have announced higher ones: it accepted none of 20 live blocks in 40 s. That is a delay, and no wrong
answer. Probing around the announcements of all signers passes the test. It was not kept: any peer could then divert the probes by replaying past producers' announcements.

**Still open: a wrong answer without probes.** Pages of an excluded signer extend no wait beyond the first three. With 700 such blocks at each of two heights and a
round trip of 300 ms, an honest peer is cut off after 3 s. If it alone knows a lost choice there or below, the node can accept a second witness. Omitting excluded signers from
every reply of catch-up passes the test, and the store's other tests. It changes the replies of ordinary starts, and has not been tried in the scenarios or on real processes.

**Cost.** A peer of an earlier release ignores the mark, and is cut off at a live height if its probes need more than eight further pages.

**Tests.** `crates/commitment-store/tests/rules/hostile_pages.rs`. These are expected to fail: `pages_of_a_hostile_producer_do_not_delay_readiness`,
`two_later_signers_do_not_hide_the_live_height` and `unprobed_peer_with_many_blocks_of_an_excluded_signer_is_awaited`.
