# Bug 495: an overridden `advertised_address` causes a false warning

**Found by** a language model that wrote none of the code, testing the manual's procedures.

**Symptom.** `status` and `config check` said that peers dial the old address, and advised listening there.

**Cause.** The check of the listener always preferred the setting to the roster's entry.

**Fix.** It uses the stored state that decides the node's announcement.

**Cost.** None.

**Test.** `listener_is_not_compared_with_an_overridden_advertised_address` in `crates/relay/tests/node/warnings.rs`.
