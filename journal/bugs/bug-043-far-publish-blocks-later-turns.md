# Bug 43: a far publish or a forged flag blocked later turns, and two of three nodes never started

**Found by** a language model testing suspected faults on real processes. The forged flag and the three nodes were known limits.

**Symptom.** After one publish at height 1,000,000 and a rolling restart, two running nodes of three refused every later turn. Two of three
nodes with intact disks also never became ready.

**Cause.** A lagging peer kept only the highest height that it had seen, so its flag covered all heights below. A node did not count
toward its own majority.

**Fix.** Peers report ranges, so only the far height waits. A node counts toward its majority together with peers that have chosen the same
other peers, if all of their stores have caught up before. Two restored neighbors in a ring differ in their peers, and still wait. So do
two of three nodes if one has an empty disk.

**Still open.** A report about an unscheduled height has no proof, and a node has bounded memory for such announcements, so it must ask the
reporter again when the turn arrives. A hostile reporter can then stay silent. A node waits 1 s for it, or up to 2 s after an open request,
which can make the first block of a failover late. A shorter wait lets hostile replies outrun the only honest peer ([bug 247](bug-247-repeat-timeout-skips-holder.md)).
An honest peer causes the same wait if it has reported the height, for a block of a replaced producer, and is then paused: a language model testing on real
processes measured 1.02 s for a publish after a failback.
A peer that pages slowly can also delay readiness after a start, by up to 10 s. An honest holder that is throttled sends
the same pages, and live blocks are accepted and signed meanwhile.

**Failed attempts.** Each of these made its expected failure pass, and was undone.

- Only pages with new commitments extend the wait. An honest peer that lacks other heights sends pages of known ones too. A node then became ready
  after 1.15 s without the commitment that only that peer held: `slow_pages_of_known_entries_are_awaited_for_the_commitment_below_them`.
- A wait of 0.4 s applies from two ready peers. No test failed, but an honest reporter that alone has the announcement would lose 0.6 s of the
  second that P1 gives it, and the node could sign a second witness.

**Cost.** One new kind of record, in store format 2. Two of three nodes that were both rolled back to snapshots now start without the third.

**Tests.** `publish_at_a_far_height_delays_no_other_turn`, `two_of_three_nodes_start_only_if_both_have_their_disks`,
`false_reports_of_one_peer_delay_each_turn_by_at_most_the_timeout` and, as expected failures,
the two `false_report_delays_a_failover_` tests, `paused_honest_peer_delays_a_failback_by_the_longest_round_trip` and
`peer_that_sends_one_height_per_page_delays_readiness_no_longer_than_a_silent_one` in `crates/commitment-store/tests/rules/catch_up_delays.rs`.

**Since 0.5.0.** With [Catch-up by segment](../catch-up-by-segment.md), short pages extend the wait only for a peer that claims an earlier release. A false fence costs one request for every 128 turns.
