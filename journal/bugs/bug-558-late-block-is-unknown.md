# Bug 558: the documented alert skipped a block that was certainly late

**Found by** a language model that wrote none of the code, testing the fix of [bug 427](bug-427-report-hides-partition.md) on real processes. No release has it.

**Symptom.** Of six members, one was on time, two late, two down and one restarted. The block had `is_two_thirds_unknown`.

**Cause.** The flag was also set if the unknown members only decided between late and infinite.

**Fix.** It is set only if they decide whether two thirds were on time. Otherwise null is a correct upper bound.

**Cost.** None.

**Test.** `two_thirds_are_those_of_the_whole_roster` in `crates/relay/src/network_report/tests.rs`.
