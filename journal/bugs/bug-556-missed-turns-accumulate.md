# Bug 556: each missed turn delayed a roster change by another 300 s

**Found by** a language model that wrote none of the code, testing the fix of [bug 551](bug-551-two-keys-move-the-estimate.md) on real processes. No release has it.

**Symptom.** One of four producers was down. A sentry that gets only the schedule still had the old roster 340 s after the change. From the code, two reordered witnesses of one-block turns cost 300 s too.

**Cause.** The estimate kept one unconfirmed run of witnesses, which ended at the next missed turn. The next timeout started only after the previous one.

**Fix.** It keeps a queue of runs, each with the time of its first witness. Progress of a run discards the later ones, unless it closes the gap before them. So a run is still confirmed only after 300 s in which no lower one has advanced.

A shorter delay after a contiguous change of the signer was rejected. It would restore the 40 s from before bug 551, but one node with two adjacent turns can send those inputs during any failover, and the sentry would then durably refuse an honest producer.

**Cost.** The delay stays 300 s, for any number of missed turns. The queue has at most one entry for each scheduled turn.

**Tests.** `estimate_passes_any_number_of_missed_turns_after_one_timeout` and `reordered_witnesses_of_short_turns_do_not_delay_the_estimate` in `crates/peers/tests/rules/rosters.rs`. The 40 s are an expected failure of [bug 459](bug-459-one-signer-moves-uncontradicted-estimate.md).
