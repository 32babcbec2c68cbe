# Bug 114: After the upgrade, a temporary read error hid an intact own witness

Found by a language model testing the operator's procedures.

**Symptom.** An unfinalized witness that `d7c1c22` had published stayed `unavailable` after one failed read, and was logged as damaged.

**Cause.** The recheck took the commitment from the announcement at the file's end, which that release did not write.

**Fix.** The repair of own bodies takes the commitment from the core.

**Cost.** None.

**Test.** `serves_a_file_without_an_announcement_again_after_a_read_error` in `crates/relay/tests/node/own_bodies.rs`.
