# Bug 95: `tip_height` stopped with the validator

Found by a language model testing the operator's tools.

**Symptom.** After its validator stopped, a relay ran out of schedule with no warning, and `WitnessScheduleRunningOut` could not fire.

**Cause.** Any header, however old, took precedence over the live witnesses.

**Fix.** After 10 s without a new header, the tip is the higher of the last header and the latest live witness.

**Cost.** While headers are stale, a witness of a future height moves the displayed tip until the next one arrives, as on a node without
headers.

**Test.** `reported_tip_follows_witnesses_after_the_validator_stops` in `crates/protocol/tests/rules/commitments.rs`.
