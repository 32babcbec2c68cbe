# Bug 237: a hostile producer prolonged catch-up with its own commitments

**Found by** a language model reviewing the fix of [bug 233](bug-233-paging-timeout-skips-tombstones.md). Another measured the delay of readiness on real processes.

**Symptom.** A producer sent a starting neighbor pages of commitments for its own later turn, and never finished the pass over the live heights. The
neighbor accepted no block: 1 s for every 32 commitments, or up to 48 minutes for one turn at a sentry without headers.

**Cause.** Pages with new commitments extended the wait at every height that the peer had yet to cover.

**Fix.** After four such pages that leave a live height waiting, the node asks that peer for one height at a time: around the latest header, and around the highest
announcements of two signers. An honest peer answers such a *probe* with one page. After eight incomplete pages in total, each further one ends the wait for its
height, and for no other. A height with four or more blocks of its producer is not probed, because an honest peer may need many pages there.

Pages of signers that the node's schedule excludes extended no wait, with or without probes. An honest peer with 700 such blocks at each of two heights and a round trip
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

**Many turns.** The first request names only the four lowest turns, and each other turn with excluded blocks took a page that extended no wait. With 200 such blocks in
each of 30 turns above a lost choice, the node accepted a second witness in virtual time. It also did if the peer reported the choice in an unnamed turn at the end of a
long pass: the next pass was due after 1 s, and so was the timeout. Now:

- After a page that lacks new commitments or has an excluded signer, the next request also names the turns with which its page starts, up to 32 in all.
- A pass that leaves reported heights uncovered is followed by the next one at once. Among more than 32 reported turns, that one names the uncovered ones.
- Such pages and passes extend the wait for up to 10 s, but not while the latest block or its successor waits for that peer.
- The time that pages of new commitments take does not count toward those 10 s.

**Still open: a wrong answer after 10 s.** A peer whose pages bring only excluded commitments for longer is cut off. With a round trip of 300 ms, 1,000 turns with another producer
are covered, and 1,200 are not. A peer of an earlier release omits nothing: 4,000 blocks of an excluded signer are covered, and 5,000 are not. With short round trips, the budget of
1 MiB for replies without news ends the wait at about the same point. Any peer can send the same frames with a key of its own, and an honest store can fill 2,048 such pages. Awaiting
all of them would let every peer send 47 MB beyond the flood cap or, within the cap, keep a starting neighbor waiting for three hours. Between nodes of this release, a
request with the whole schedule would avoid the pages. It needs a new frame, and was not tried.

**Cost.** Beyond 64 heights on a page, the node has only the peer's report to pass on. A hostile peer can delay readiness by 10 s also in a network without commitments.
The omission and the named turns were not run on real processes.

**Tests.** `hostile_pages.rs` and `other_schedules.rs` in `crates/commitment-store/tests/rules`. These are expected to fail: the two `pages_of_a_hostile_producer_do_not_delay_` tests,
`two_later_signers_do_not_hide_the_live_height`, `peer_with_another_producer_in_1200_turns_is_awaited` and
`peer_of_the_previous_release_with_5000_blocks_of_another_producer_is_awaited`.

**Since 0.5.0.** [Catch-up by segment](../catch-up-by-segment.md) replaces the probes and the limit of 10 s between upgraded peers. Four expected failures pass. The wrong answer remains for a holder of an
earlier release. A producer that floods heights delays no live block of another, but still readiness, by 1 s for each such height, unless a header shows that they are in the future.
That is the expected failure `full_pages_of_a_hostile_producer_do_not_delay_readiness`.

**A holder of an earlier release.** Its pages cannot be bounded, but a page always starts with the requested block. So where its short pages have left heights uncovered, a first choice
stays tentative until that peer has answered for exactly that block (`sync/block_checks.rs`). The test with 5,000 blocks passes, and so does a conflict that is announced after the paging has ended.

A live block cannot be checked. Its hash is unknown before its announcement, so the request cannot be sent ahead, and any peer can claim that release and answer each one after 0.99 s. The check therefore
covers the blocks that catch-up has brought, and the heights up to the highest header at the end of the start. Those include every block that the validator has read. Letting that height follow the headers would
make a live block wait whenever its header arrives first. Taking it from the highest commitment would let one producer's early signature delay a node without headers for three days.

The limit of 10 s was meant to go, and stays. It is what protects signing, a block that was signed ahead of its height, and a node without headers, up to about 4,000 excluded blocks.
The cost of the check is that a hostile peer can hold each missed block for 1 s, because that release answers one request at a time. The block that a read waits for goes first.
The tests are in `block_checks.rs`, in virtual time. It also holds on real processes, with a holder of 0.3.0 and 7,000 blocks of another signer. One of 0.4.0 omits the other signer, and did not need the rule at up to 12,000.

## What remains for a holder of an earlier release

Once its wait for such a holder has ended, a node can sign a second witness, or accept one of a block above the chain's height at its start. Both need these two conditions:

- The node has lost its choice, and no header states the root. For a signature, its signing record was also restored from a snapshot without the documented step.
- The only holder lacks the extension `segment`, and has so many blocks of another signer that its short pages take over 10 s. By the rules, one such page near the latest header also ends the wait; that was not run.

The first version of the test had the lost choice at the next height, and passed, because the turns near the latest header have requests of their own.

Each rule that would close it lets any peer that claims that release break P3. A check of each live block or signature waits up to 1 s for that peer. Awaiting all pages lets it stop a start for hours.
Requests for the coming heights can be sent ahead, but were the removed probes: they fail without headers, and at a height with a page of excluded siblings.

The expected failures are `lost_choice_above_the_start_height_is_recovered_from_a_holder_of_each_release` and `lost_signature_is_recovered_from_a_holder_of_each_release` in `block_checks.rs`.
Each first passes with a holder of this release and the same store. The delay of the checks is `peer_with_truncated_pages_delays_the_missed_blocks_by_at_most_one_timeout`: 20 blocks take 27.6 s.

**Since then** peers without `segment` are refused, which ends the wrong answer: [bug 392](bug-392-earlier-release-weakens-catch-up.md).
