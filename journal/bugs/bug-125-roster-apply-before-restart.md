# Bug 125: `roster apply` fails against a relay that has not been restarted

**Found by** a language model testing the fixes to the commands. No release had it.

**Symptom.** After a package upgrade, the new command exited with 1, although the running relay had applied the roster.

**Cause.** The fix of bug 105 required a new field in the response.

**Fix.** Without the field, the command compares the versions.

**Cost.** None.

**Tests.** `roster_result_needs_only_the_version` in `crates/client/src/types.rs`.
