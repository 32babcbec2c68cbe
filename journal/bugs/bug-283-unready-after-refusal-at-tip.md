# Bug 283: A refusal at the tip made a producer unready for the next height

**Found by** a language model testing the fixes of bugs 254, 255 and 265. The last one caused it, so no release had it.

**Symptom.** A standby with its own signing record correctly refused another block at the tip's height. `/readyz` stayed 503 until the next publish, which succeeded.

**Cause.** Readiness applied each refusal at the tip to the next height.

**Fix.** It does so only if the block that the record lacks is above the tip.

**Tests.** In `crates/relay/tests/node/signing_records.rs`: `producer_is_not_ready_while_its_incomplete_record_refuses_the_next_block`, which had expected the wrong 503,
and `producer_is_not_ready_after_a_refusal_at_a_tip_below_an_unrecorded_block`.
