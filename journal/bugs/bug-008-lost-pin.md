# Bug 8: a confirmed pin is lost

**Found by** a language model that tried suspected faults on real processes.

**Symptom.** A pin got 200. The block then became `equivocated`, a pin of the other side got 200 too, and those bytes were delivered.

**Cause.** A pin that matched the present choice stored nothing, also if that choice was tentative, and a conflict discards a tentative
choice.

**Fix.** A pin at a height that catch-up has not confirmed gets 503 `not_ready`. Every confirmed pin is stored.

**Cost.** The validator repeats such a pin.

**Tests.** `pin_of_a_tentative_choice_is_refused` in `crates/commitment-store/tests/rules/validator.rs`.
