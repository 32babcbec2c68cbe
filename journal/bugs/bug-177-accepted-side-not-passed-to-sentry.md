# Bug 177: an accepted side did not reach a sentry without a choice

**Found by** a language model testing recorded histories on real processes.

**Symptom.** A private node had accepted one side of an equivocation, and lacked the body. Its sentry returned with an empty disk and was
`equivocated`. The read stayed `unavailable`, so the validator had no reason to pin.

**Cause.** The fix of [bug 45](bug-045-pin-behind-sentry.md) sent only a pin.

**Fix.** If a configured peer has the proof and no choice, and the body is still missing 1 s later, the read ends as `equivocated`. The validator
then pins a side, as for any such block, and the lookup carries that pin. A node in between that lacks the body passes the need for a pin on.

**Failed attempt.** Sending the accepted root as a pin caused [bug 218](bug-218-read-pins-sentry.md).

**Cost.** That block is not delivered before the pin, even if another peer supplies its body later.

**Tests.** `sentry_without_a_choice_gets_the_accepted_side_of_a_trusted_peer_only_by_a_pin` and
`outer_sentry_without_a_choice_asks_for_a_pin_through_an_inner_one` in `crates/protocol/tests/rules/old_blocks.rs`.
