# Bug 320: an archive skips final blocks, and reports none missing

**Found by** a language model that wrote none of the code, testing stored data, and another testing the core.

**Symptom.** After an outage, a reorg, a failover or a rollback, an archive lacked final blocks for good, with `missing_witness_count` 0. So did a
relay that became an archive after it had the finality.

**Cause.** Catch-up ends at finality, so an archive deferred finality until each height had a block. A tentative, descheduled or abandoned commitment,
or an old header, counted as one. A stored finality could not be deferred.

**Fix.** Finality applies at once. A survey asks the peers for the commitments of all final heights, and the archive stores each block of the
scheduled producer. A final height without a block counts as missing. [Design](../archive-survey.md).

**Cost.** One request to each peer per finality, and the files of abandoned blocks. The count is `null` for a round trip after each finality.

**Test.** In `crates/protocol/tests/rules/archives.rs`: `archive_fetches_the_block_of_a_reorg_that_it_has_missed`, the two for a failover and a
rollback, `new_archive_fetches_the_heights_below_its_stored_finality`, and `archive_reports_no_zero_while_the_only_peer_that_knows_the_block_is_down`.
