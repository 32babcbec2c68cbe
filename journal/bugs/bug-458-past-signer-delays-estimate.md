# Bug 458: a removed producer kept a sentry on the old roster

**Found by** a language model that wrote none of the code, testing the fix of [bug 450](bug-450-sentry-admits-removed-node.md) on real processes.

**Symptom.** It signed one commitment in its past turn every 4 s. A sentry that gets only the schedule still admitted it 46 blocks after its removal, and did not activate the new roster.

**Cause.** The estimate was the lowest live height of 10 s. Without a finality, every past turn stays open.

**Fix.** The estimate of [bug 457](bug-457-future-heights-refuse-a-member.md) ignores the heights that it has passed.

**Cost.** The current producer's heights no longer lower a wrong estimate.

**Test.** `signer_of_a_past_turn_does_not_delay_the_estimate` in `crates/peers/tests/rules/rosters.rs`.
