# Bug 316: peers vote for final heights that they have missed

**Found by** a language model that wrote none of the code, testing the changes to storage and archives.

**Symptom.** An archive showed 0 missing witnesses without a final block. Most of its peers had been down during the same reorg, and the block's holders were down.

**Cause.** Catch-up ends at finality, but a peer with an intact store reported as caught up also the heights that became final during its outage.

**Fix.** A node stores the heights that it may have missed, and reports them in a trailing field. The survey counts no vote there: [the decision](../archive-survey.md#votes-for-missed-heights).

**Cost.** Where most peers have missed a height, the count is unknown until all have answered. One record, which 0.5.0 refuses, and at least one byte in each report. A peer of 0.5.0 still votes.

**Test.** `archive_reports_no_zero_if_most_peers_have_missed_the_same_reorg` and `restarted_peers_vote_for_a_height_whose_posted_header_has_a_commitment` in `crates/protocol/tests/rules/history.rs`.
