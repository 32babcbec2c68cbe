# Bug 492: `roster sign` calls a roster cancelled whose changes it brings forward

**Found by** a language model that wrote none of the code, testing the manual's procedures.

**Symptom.** An authority read "This cancels version 2", and signed a roster that moved that version's removal from height 50,000 to 10.

**Cause.** A draft from `roster show` inherits a pending roster's changes, and the comparison is only with that roster.

**Fix.** The output says that the pending changes are kept, and from which height they then apply. The manual says how to list them, and how to cancel.

**Cost.** None. The commands work offline, so they list the inherited changes only if they get the active roster.

**Test.** `signer_is_told_that_pending_changes_apply_earlier` in `crates/relay/tests/cli/rosters.rs`.
