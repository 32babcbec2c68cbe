# Bug 237: a hostile producer prolonged catch-up with its own commitments

**Found by** a language model reviewing the fix of [bug 233](bug-233-paging-timeout-skips-tombstones.md). Another measured the delay of readiness on real processes.

**Symptom.** A producer sent a starting neighbor pages of commitments for its own later turn, and never finished the pass over the live heights. The
neighbor accepted no block: 1 s for every 32 commitments, or up to 48 minutes for one turn at a sentry without headers.

**Cause.** Pages with new commitments extended the wait at every height that the peer had yet to cover.

**Fix.** After four such pages that leave a live height waiting, the node asks that peer for one height at a time: around the latest header, and around the highest
announcements of two signers. An honest peer answers such a *probe* with one page. After eight incomplete pages in total, each further one ends the wait for its
height, and for no other. A height with four or more blocks is not probed, because an honest peer may need many pages there.

**Rejected.** Requiring full pages gains only a factor of four, and a throttled honest peer has no higher rate. Counting one commitment for each height would cut
off an honest sentry that a hostile producer has filled, which is bug 233 again.

**Still open.** Readiness and the older heights wait for all pages: 24 s for 12,000 commitments with a round trip of 220 ms. An honest peer that has received those
commitments sends the same pages, and may hold a lost choice below them, so any limit brings bug 233 back. The first live blocks wait for up to about 13 s.
A sentry without headers probes no live height if two other signers have announced higher ones.

**Cost.** An honest peer is cut off at a live height if its probes need more than eight further pages. That takes over 1,024 blocks, in total, of signers that the node's schedule
excludes at the probed heights. Without a long history to send, such a peer was already cut off after three pages.

**Tests.** `crates/commitment-store/tests/rules/hostile_pages.rs`. `pages_of_a_hostile_producer_do_not_delay_readiness` is expected to fail.
