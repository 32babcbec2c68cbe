# Bug 456: late chunks of several witnesses exceeded the flood cap

**Found by** a language model that tried to count padding toward the cap: an existing test then reached the cap without a long path.

**Symptom.** A peer with few competitors held back its replies for three witnesses, and then sent over 15 MiB of late chunks. Nothing limited how many of those a node read.

**Cause.** The cap was only the sum of the budgets, but an exhausted wasted budget does not pause reads. The checker read the relay's own counters, which omit wasted chunks.

**Fix.** One ledger for each identity counts every charged byte. At 15 MiB a wasted chunk ends the connection, at most once a minute, and at 15.5 MiB reads pause.
The simulator counts what each relay reads without its counters. [The decision](../flood-cap.md) has the options. Requested padding is [still outside](bug-049-traffic-beyond-the-cap.md#padding-open).

**Cost.** An honest peer with such a backlog loses its connection, and starts again with probe credit, and for a minute without padding. [Bug 550](bug-550-flood-cap-closes-honest-peers.md) removed that close.

**Tests.** `late_chunks_and_all_budgets_together_stay_within_p5_in_every_period` and `late_chunks_within_credit_never_pause_a_peer` in `crates/peers/tests/rules/budgets.rs`,
and `observed_bytes_count_whatever_the_relay_reports` in `tools/checker/tests/promises/flooding.rs`.
