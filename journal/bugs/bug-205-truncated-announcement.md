# Bug 205: An own file that had lost part of its announcement was not repaired

**Found by** a language model testing storage.

**Symptom.** An unfinalized `.own` file that lost its last byte stayed short. Its witness was readable, but after a loss of
`state.redb` a relay with a separate signer could not have restored the commitment from it.

**Cause.** The check of bug 166 compared the file's length with that of the chunks and their paths, without the announcement.

**Fix.** The check includes the announcement. If only that is incomplete, it is rewritten in place, and the witness stays readable.

**Cost.** Unfinalized files that an early release wrote without an announcement get one.

**Test.** `restores_the_announcement_of_a_truncated_file` in `crates/relay/tests/node/own_bodies.rs`.
