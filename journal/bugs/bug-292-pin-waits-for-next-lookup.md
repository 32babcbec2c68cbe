# Bug 292: a pin reached the sentry only with the next lookup

**Found by** a language model testing catch-up on real processes ([the runs](../catch-up-by-segment.md#open-delays)).

**Symptom.** A private node and its sentries had lost their stores. Its read of an equivocated block, with the root in the header, took 1.3 s instead of 0.3 s.

**Cause.** The first round of the read's lookup made the sentry find both sides, and brought the node the proof. The header's root then became a pin. Only a lookup request carries a pin,
and the next round was due 1 s after the first. Without a known loss, the choice cancelled that round, and the pin waited for the download to stall.

**Fix.** A pin that chooses a side makes the next round of an open lookup due at once. In virtual time, the read took 1,350 ms, or 750 without a known loss. Both now take 350, as without the second witness.

**Cost.** One more round for each such pin, within the budget of the node's own lookups. Without an open lookup, a pin still waits for one stall ([bug 45](bug-045-pin-behind-sentry.md)).

**Test.** `second_witness_delays_a_read_behind_a_wiped_sentry_by_round_trips_only` in `crates/protocol/tests/rules/pinned_sides.rs`.
