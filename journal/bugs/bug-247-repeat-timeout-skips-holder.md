# Bug 247: the repeat timeout skipped a reachable holder

**Found by** a language model testing catch-up on real processes.

**Symptom.** A wiped node got a turn more than 1 s after its start. Its only honest holder replied in 0.5 s. The node delivered the other side of an
equivocation after 0.39 s.

**Cause.** Beside three ready peers, a node that asked again for a reported height waited 0.4 s, or [0.6 s](bug-157-repeat-timeout-too-short.md). P1 gives a peer 1 s.

**Fix.** Every wait is 1 s. If a request to the peer was open, and is answered within 1 s, the wait begins with that reply.

**Rejected.** Keeping 0.4 s for intact disks: a snapshot looks intact.

**Cost.** A peer that has reported a height and is then silent, also an honest one that is paused, delays a failover there by 1 s instead of 0.4 s, or by up to 2 s if it also delays an open request
([bug 43](bug-043-far-publish-blocks-later-turns.md)). A slow honest holder sends the same frames, so `false_report_delays_a_failover_by_the_longest_round_trip`
keeps its limit and is now expected to fail.

**Test.** `repeat_waits_for_a_holder_that_replies_within_a_second` in `crates/commitment-store/tests/rules/restored_disks.rs`.
