# Bug 494: an overridden `advertised_address` returns

**Found by** a language model that wrote none of the code, testing the manual's procedures.

**Symptom.** A node moved from A to B with the setting, and by rosters to C and back to A. All members then dialed B.

**Cause.** The node kept A among the roster addresses that the setting overrides.

**Fix.** An address that a roster has replaced moves to a stored list of its own. Deleting it would not suffice: a peer's copy of the old announcement would look like one from before a lost disk, and restore the setting.

**Cost.** One optional field in the stored rosters.

**Test.** `overridden_advertised_address_does_not_return_with_the_original_entry` in `crates/roster-exchange/tests/exchange/addresses.rs`.
