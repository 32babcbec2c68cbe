# Bug 427: `network report` showed a partition as a success (partly open)

**Found by** a language model that wrote none of the code, testing the fix of bug 498 on real processes.

**Symptom.** Four of six members never got five blocks, and each block "reached every member".

**Cause.** A member whose lowest timeline is above a block counted as unknown, as if that block's had expired. It may never have had one.

**Fix.** Such a member counts as missing again. Only a restart makes a delivery unknown.

**Test.** `counts_members_whose_first_timeline_is_a_later_one_as_missing` in `crates/relay/src/network_report/tests.rs`.

**Open.** Members that were down and have restarted are omitted from the two thirds: `two_thirds_are_those_of_the_whole_roster` is the expected failure. The figure needs a third value, unknown.
The node test of bug 498 also no longer expects a finding with the cause `restart`.
