# Bug 206: an outdated roster file prevented the start after a change of authorities

**Found by** a language model following the operator's manual on real processes.

**Symptom.** `roster_file` was version 1, signed by the old authority, and version 2 was stored and active. Once the configuration listed only the
new authority, the relay did not start. SIGHUP had the same check, so it would not have replaced the token.

**Cause.** The file's signatures were checked without regard to the stored rosters.

**Fix.** A roster without enough signatures is ignored if a higher version is stored, and it is itself stored or can never apply. That holds at the
start, in `config check`, for SIGHUP and for `PUT /v1/roster`. Any other such roster is refused as before.

**Test.** `outdated_roster_file_of_former_authorities_is_ignored` in `crates/relay/tests/node/rosters.rs`.
