# Bug 157: the repeat timeout was shorter than two round trips

**Found by** a language model reading the fix of bug 43. Reproduced in virtual time.

**Symptom.** A wiped producer with three near peers got two schedule updates in a row. It signed a second witness before the only holder,
at a round trip of 228 ms, had answered for the second.

**Cause.** A peer has one open request at a time, and a reply covers no height whose schedule changed after the request. The repeat then
takes two round trips, and its timeout was 400 ms.

**Fix.** A peer that has replied to anything since the wait began gets 600 ms. A silent one still gets 400 ms, so a paused peer delays a
failover no longer than before.

**Cost.** A hostile peer can delay a failover by 0.6 s instead of 0.4 s. [Bug 247](bug-247-repeat-timeout-skips-holder.md) has replaced both timeouts with 1 s.

**Test.** `repeat_waits_for_a_distant_holder_that_has_an_open_request` in `crates/commitment-store/tests/rules/restored_disks.rs`.
