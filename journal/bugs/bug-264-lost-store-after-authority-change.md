# Bug 264: After a change of authorities, a lost store stopped the start with the wrong remedy

**Found by** a language model following the operator's manual. It is a variant of bug 206.

**Symptom.** `roster_file` was signed by the former authority, and a later version was stored. Once `state.redb` was damaged or deleted, the relay did not
start, and asked for more signatures on that file.

**Cause.** The manual's procedure left the old file in place. Its signatures are ignored only while a higher version is stored.

**Fix.** The procedure replaces `roster_file`, and the error names that remedy. The refusal stays.

**Rejected.** Using the file as an unsigned roster after a loss. The node would catch up under a roster that it has reason to think outdated, and
such a roster may list only removed nodes ([bug 128](bug-128-catch-up-under-old-roster.md)).

**Test.** `lost_store_needs_a_roster_file_of_the_current_authorities` in `crates/relay/tests/node/rosters.rs`.
