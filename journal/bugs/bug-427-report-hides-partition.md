# Bug 427: `network report` showed a partition as a success

**Found by** a language model that wrote none of the code, testing the fix of bug 498 on real processes.

**Symptom.** Four of six members never got five blocks, and each block "reached every member".

**Cause.** A member whose lowest timeline is above a block counted as unknown, as if that block's had expired. It may never have had one.

**Fix.** Such a member counts as missing again. Only a restart makes a delivery unknown.

**Test.** `counts_members_whose_first_timeline_is_a_later_one_as_missing` in `crates/relay/src/network_report/tests.rs`.

**Second form.** Members that had restarted were omitted from the two thirds, so two of six could reach them. The denominator is now the roster, and a figure that those members decide is *unknown*:
null with a flag in the JSON. `two_thirds_are_those_of_the_whole_roster` tests it.

**Cost.** An alert that tests only `two_thirds` fires after a rolling restart, as in 0.5.0.
