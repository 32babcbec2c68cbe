# Bug 277: forged heights in the gaps of a schedule stopped restarted relays

**Found by** a language model testing the fix of [bug 250](bug-250-forged-heights-delay-readiness.md) on real processes.

**Symptom.** The schedule had a gap after each turn, and a peer sent 1,000 forged announcements once. After a rolling restart, the last relay never became ready with 100 turns. With 30, it
delivered nothing in some turns.

**Cause.** A restarted node reports those heights as lost where it has no turn. That was one range for each gap, and merging them into 16 also marked the turns between them, so no
restarted peer counted there. The test of bug 250 had been changed to a workload without lost heights, which hid this.

**Fix.** A report with too many ranges lists a gap as lost only where the request names a turn. The gaps remain among the unlisted heights, so a node that gets a turn there asks again, and
learns of the loss. A node that started with an empty disk keeps such reported gaps unrecovered.

**Test.** `forged_announcements_in_many_turns_do_not_delay_a_restart` in `crates/commitment-store/tests/rules/other_schedules.rs` has its stored heights again, also in the cases with gaps.
