# Bug 96: A list of missed headers fetched the oldest witnesses, and not the latest four

**Found by** a language model testing the clients and the API.

**How it showed.** After an outage of 60 blocks, the validator posted their headers as one list. Heights 1 to 31 were downloaded, and 57 to 60 were not after 15 s.

**Cause.** Each header of the list was the latest for a moment, and demanded its witness for 5 s. Demands open from the lowest, so the highest expired first.

**Fix.** The [record of missed witnesses](bug-039-missed-witness-not-fetched.md) keeps the latest four until they are complete.
Only the demands of reads and of the latest four headers start a download (`list_demands` in `crates/transfer/src/admission.rs`).

**Failed attempts.** This rule was first withdrawn, because `returning_node_fetches_what_it_missed_while_live_blocks_stay_on_time` failed.
Starting the older demands last still downloaded unread witnesses for 5 s. That test and `catch_up_at_link_rate_is_not_useless` expected old
witnesses without a read, which the manual neither promised nor forbade, so this is a change of behavior. Both now read all but the latest four,
with the same load, limits and assertions.

**Newest first.** The header that arrives last is the latest, so that a reorg takes effect at once. A descending list therefore looked like
a series of reorgs. Now a header demands nothing if it replaces no other, and one is known four heights above it (`is_backfill`).

**Cost.** An older witness is not fetched ahead of its read.

**Tests.** `list_of_missed_headers_fetches_the_latest_four_witnesses_over_a_slow_link` and
`list_of_missed_headers_fetches_older_witnesses_only_for_a_read` in `crates/protocol/tests/rules/missed_witnesses.rs`.
Also `descending_list_of_missed_headers_fetches_older_witnesses_only_for_a_read` and `header_of_a_deep_reorg_fetches_its_missed_witness_without_a_read`.
