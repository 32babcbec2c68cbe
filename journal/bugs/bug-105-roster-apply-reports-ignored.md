# Bug 105: `roster apply` called a roster ignored that took effect

Found by a language model testing the operator's tools.

**Symptom.** With version 3 pending, the command failed for version 2, which became active.

**Cause.** It compared the version with the highest one, and the API showed nothing about the others.

**Fix.** The response of `PUT /v1/roster` has `superseded`, which the relay derives from its rosters.

**Cost.** One new response field, which the command needs.

**Test.** `roster_apply_fails_only_if_the_roster_never_takes_effect` in `crates/relay/tests/node/commands.rs`.
