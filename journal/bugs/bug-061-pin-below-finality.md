# Bug 61: a pin accepts a commitment below finality

**Found by** a language model testing commitments.

**Symptom.** A pin at height 10 got 200 with finality at 20, and the commitment was accepted.

**Cause.** The pin did not check finality.

**Fix.** A pin that needs a new choice at a final height gets 409 `finalized`.

**Cost.** None.

**Tests.** `pin_accepts_nothing_at_a_final_height` in `crates/commitment-store/tests/rules/validator.rs`.
