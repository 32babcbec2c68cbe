# Bug 72: `config check` was wrong in both directions, and a roster error named the wrong cause

Found by language models testing the environment and following suspected faults.

**Symptom.** The check passed on a full volume, where `run` exits. It warned that no peer admits a connected member. A roster with too few
signatures was called edited.

**Cause.** Each start rewrites the store and the signing records, and the check tested only permissions. It read only `roster_file`. One
roster error covered both missing and invalid signatures.

**Fix.** The check writes the same copies, to files without a name. An estimate from free space would miss quotas, inodes and the size of
the compacted copy. It reports the roster with the highest version, stored or not. The roster error names an edit only if an authority's
signature is invalid.

**Cost.** The check briefly uses the space of one copy of the store.

**Tests.** `config_check_fails_like_run_if_nothing_can_be_written` and `config_check_uses_a_stored_roster_with_a_higher_version` in
`crates/relay/tests/node/commands.rs`; `error_distinguishes_a_missing_signature_from_an_edit` in
`crates/roster-exchange/tests/exchange/signatures.rs`.
