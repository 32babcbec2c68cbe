# Bug 96: A list of missed headers fetched the oldest witnesses, and not the latest four

**Found by** a language model testing the clients and the API.

**How it showed.** After an outage of 60 blocks, the validator posted their headers as one list. Heights 1 to 31 were downloaded, and 57 to 60 were not after 15 s.

**Cause.** Each header of the list was the latest for a moment, and demanded its witness for 5 s. Demands open from the lowest, so the highest expired first.

**Fix.** The [record of missed witnesses](bug-039-missed-witness-not-fetched.md) keeps the latest four until they are complete.
The demands of older headers open after those of the latest four and of reads (`list_demands` in `crates/transfer/src/admission.rs`).

**Failed attempt.** Dropping a header's demand once four later headers had arrived fetched exactly four, and failed
`returning_node_fetches_what_it_missed_while_live_blocks_stay_on_time`. A validator that posts those headers reads their witnesses next, so the
relay still starts on them.

**Open.** For 5 s after such a list, the relay also starts on older witnesses that nobody reads.

**Cost.** None beyond that of the record.

**Tests.** `list_of_missed_headers_fetches_the_latest_four_witnesses_over_a_slow_link` in `crates/protocol/tests/rules/missed_witnesses.rs`, and
the expected failure `list_of_missed_headers_fetches_older_witnesses_only_for_a_read`.
