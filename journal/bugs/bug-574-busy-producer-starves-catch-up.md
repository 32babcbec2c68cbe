# Bug 574: a busy producer never fetches its missed witnesses

**Found by** a language model that wrote none of the code, testing the fix of [bug 587](bug-587-backlog-delays-live-blocks.md).

**Symptom.** A producer whose witnesses just fit its uplink took over 25 s to read three that it had missed, on an idle downlink.

**Cause.** Old downloads paused during each upload and first copy, which together covered nearly all of the time.

**Fix.** That pause covers at most one deadline in three, counted from the first time that it holds a download back. The three witnesses take 6.4 s (one machine, one run), against 3.7 s in 0.5.0.
An exemption for waiting reads would have undone bug 587's fix for a validator that reads its backlog.

**Cost.** With a long backlog, later blocks of a producer share its cores with the catch-up again.

**Test.** `producer_with_a_busy_uplink_reads_the_witnesses_that_it_missed` in `crates/protocol/tests/rules/rare_witnesses.rs`.
