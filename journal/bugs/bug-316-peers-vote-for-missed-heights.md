# Bug 316: peers vote for final heights that they have missed

**Found by** a language model that wrote none of the code, testing the changes to storage and archives.

**Symptom.** An archive showed 0 missing witnesses without a final block. Most of its peers had been down during the same reorg, and the block's holders were down.

**Cause.** Catch-up ends at finality, but a peer with an intact store reports as caught up also the heights that became final during its outage.

**Fix.** None: this bug is open. A peer would have to store which heights it had open while it was connected, and vote only for those. That needs a new record, and cannot cover peers of 0.5.0.
Requiring an answer from every known peer would leave the count unknown whenever one is down. Neither was built.

**Cost.** The archive fetches the block once a peer that knows it connects.

**Test.** `archive_reports_no_zero_if_most_peers_have_missed_the_same_reorg` in `crates/protocol/tests/rules/history.rs`, an expected failure.
