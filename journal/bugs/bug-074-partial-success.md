# Bug 74: A failed SIGHUP replaced the token, and `get` succeeded with a cut output

Found by language models testing the operator's tools and following suspected faults.

**Symptom.** A reload with a roster that was edited without a new version still rotated the token. `get` exited with 0 when its reader
closed early.

**Cause.** The roster, which only the core can judge, was applied last. Every broken pipe was excused for the sake of `head`.

**Fix.** A reload checks the files, applies the roster, and only then sets the filter and creates or reads the token. A broken pipe is a
failure while a witness is written.

**Cost.** `get | head` exits with 1.

**Tests.** `reload_with_a_refused_roster_keeps_the_token` and `get_fails_if_its_reader_closes_early` in
`crates/relay/tests/node/commands.rs`.
