# Bug 411: `doctor` sometimes skipped a slow uplink

**Found by** CI under load, in `test_slow_link_with_its_declared_rate_passes`. It failed in 4 of 20 runs on two shared cores.

**Symptom.** A correctly declared uplink of 5 Mbit/s was "unconfirmed, because witnesses or late replies left no gap".

**Cause.** The window follows the replies of the last 5 ms. A shaper passes its burst at once, so the first replies earned a window far above what 5 Mbit/s need. Its queue made the next replies late, which discards the round.
The shaper refilled between rounds, so every round could begin alike. The load only decided how the replies were batched.

**Fix.** A member's window is at most twice what the declared rate needs, and at least three frames. The measurement ends at the declared rate anyway. 40 of 40 runs then passed on the same cores, each within 2.7 s.

**Test.** `test_slow_link_passes_although_each_round_starts_with_a_burst` in `tests/test_doctor.py` has a larger burst. It failed in 8 of 8 runs before, and in none of 12 after.
