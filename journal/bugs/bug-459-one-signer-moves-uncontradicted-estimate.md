# Bug 459: one signer moves a height estimate that nothing contradicts (open)

**Found by** the language model that fixed [bug 457](bug-457-future-heights-refuse-a-member.md), in unit tests.

**Symptom.** At a relay that gets only the schedule:

1. The current producer announces the end of its own turn. A node whose removal lies within that turn is refused early.
2. The producer of a later turn does the same for any height of its own, if the relay sees no other block for 10 s after its start, or for 300 s later on.
3. After the relay's start or outage, a past producer announces a height within its turn. That delays a roster change by 300 s for each higher height that it announces.

A finality ends an early refusal. As in 0.5.0, only a rollback undoes the roster's early activation, and two early activations expire the oldest roster, whose removed nodes then stay refused.

**Cause.** Such a relay receives the same messages in these cases as in honest ones: a chain with one producer, or an outage of its own. Cases 2 and 3 look alike, so a shorter timeout for one worsens the other.

**Fix.** None. Give the relay the finality, through its API or `trusted_peers`. A fix needs another source, such as the finalities of several roster members, which the wire protocol does not carry between them.

**Test.** Expected failures in `crates/peers/tests/rules/rosters.rs`: `restart_discards_a_wrong_estimate`, `estimate_passes_a_missed_turn_at_the_next_change_of_the_signer`, `current_producer_does_not_advance_the_estimate_within_its_turn`, `signer_of_a_later_turn_does_not_set_the_first_estimate` and `signer_of_a_past_turn_does_not_delay_the_estimate_after_a_start`.
