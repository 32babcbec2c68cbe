# Bug 177: an accepted side did not reach a sentry without a choice

**Found by** a language model testing recorded histories on real processes.

**Symptom.** A private node had accepted one side of an equivocation, and lacked the body. Its sentry returned with an empty disk and was
`equivocated`. The read stayed `unavailable`, so the validator had no reason to pin.

**Cause.** The fix of [bug 45](bug-045-pin-behind-sentry.md) sent only a pin.

**Fix.** Without a pin, a lookup carries the accepted root. It has no length, so it cannot replace a choice of the sentry.

**Cost.** 32 bytes in such a lookup.

**Test.** `sentry_without_a_choice_follows_the_accepted_side_of_a_trusted_peer` in `crates/protocol/tests/rules/old_blocks.rs`.
