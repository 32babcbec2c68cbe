# Bug 285: reports that omitted lost gaps permitted a second signature

**Found by** a language model testing an attempted fix of [bug 277](bug-277-forged-heights-in-gaps-stop-restart.md) on real processes.

**Symptom.** Two peers lacked 20 turns of a producer, and had lost its announcements there. The producer got a new disk without its signing record, and a part of the schedule. If it restarted,
or the two peers paused, before it got its own turns, it signed a block again. A peer delivered the second witness.

**Cause.** A report with over 16 lost ranges omitted the gaps of the peer's schedule. The producer kept only the gaps of its own schedule unrecovered, so it stored heights outside its first and
last turn as recovered. It also learned of a loss only from a further reply, so an uninformed peer decided if the two were paused.

**Fix.** The attempt is undone: `lost_heights` again includes every lost height outside the peer's schedule.

**Cost.** Bug 277, a stall, is open again.

**Test.** `losses_in_many_gaps_prevent_signing_after_a_second_restart` in `crates/commitment-store/tests/rules/other_schedules.rs`. The case with paused peers has no test.
