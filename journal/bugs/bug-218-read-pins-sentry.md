# Bug 218: a read at a trusted private node pinned its sentry

**Found by** a language model testing recorded histories on real processes. No release had it.

**Symptom.** A sentry had delivered side B, lost its disk, and was `equivocated`. Its private node read side A again, and the sentry accepted and
delivered A. A pin of B, the side of the chain, then got 409.

**Cause.** The first fix of [bug 177](bug-177-accepted-side-not-passed-to-sentry.md) sent an accepted side as a pin, although it had merely arrived first.

**Fix.** A lookup carries only the validator's pin. The private node's read asks for one, with the state `equivocated`.

**Cost.** See bug 177.

**Test.** `sentry_without_a_choice_gets_the_accepted_side_of_a_trusted_peer_only_by_a_pin` in `crates/protocol/tests/rules/old_blocks.rs`. It replaces a
test that required the sentry to follow without a pin.
