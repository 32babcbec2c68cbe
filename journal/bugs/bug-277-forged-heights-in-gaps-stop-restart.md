# Bug 277: forged heights in the gaps of a schedule stop restarted relays

**Found by** a language model testing the fix of [bug 250](bug-250-forged-heights-delay-readiness.md) on real processes.

**Symptom.** The schedule had a gap after each turn, and a peer sent 1,000 forged announcements once. After a rolling restart, the last relay never became ready with 100 turns. With 30, it
delivered nothing in some turns.

**Cause.** A restarted node reports those heights as lost where it has no turn. That was one range for each gap, and merging them into 16 also marked the turns between them, so no
restarted peer counted there. The test of bug 250 had been changed to a workload without lost heights, which hid this.

**Still open.** Honest relays show it too. Three lacked 20 or 40 turns of a producer, which signed one block in each. After a rolling restart, the producer was ready, but its publishes got
503 in some turns that every relay had.

**Failed attempt.** A report with too many ranges listed a gap as lost only where the request named a turn. A wiped producer could then sign a block again
([bug 285](bug-285-omitted-gaps-permit-second-signature.md)), which is worse than a stall, so it was undone. It also missed the case of the honest relays: a request names up to 32 turns,
so the named gaps were still merged.

**Tests.** The expected failures `forged_announcements_in_200_gaps_do_not_delay_a_restart` and `forged_announcements_in_2000_gaps_do_not_delay_a_restart` in
`crates/commitment-store/tests/rules/other_schedules.rs`.

**Fixed in 0.5.0.** With [Catch-up by segment](../catch-up-by-segment.md), a list has one more range for each named turn, so no turn is merged into the gaps. Both expected failures pass.
A peer of an earlier release still merges its ranges.
Beside only such peers a node is ready, and confirms the merged turns as its requests narrow: after 5.6 s with 30 gaps, 21 s with 100, 46 s with 200 and 134 s with 500, in virtual time.
That peer is this code without the extension, not the binary of 0.4.0. The expected failure is `forged_announcements_in_30_gaps_delay_no_turn_beside_an_earlier_release`.

**The open part** ended with [bug 392](bug-392-earlier-release-weakens-catch-up.md).
