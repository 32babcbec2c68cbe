# Bug 539: one abandoned header keeps an archive's count unknown

**Found by** a language model that wrote none of the code, testing the fixes of storage.

**Symptom.** With one member down, a complete archive's `missing_witness_count` stayed `null` after the validators had posted the header of a block that was never published.

**Cause.** The fix of [bug 316](bug-316-peers-vote-for-missed-heights.md) marked a height as missed for each header without a commitment. All peers get the same headers, so none voted.

**Fix.** Such a header marks nothing if the node has been connected since an announcement at or below the height, and has the commitment of the latest header there. Either condition alone would permit a false 0.

**Cost.** 8 bytes for each header. If the unpublished block's header is the latest, the count still needs all members: the peers cannot tell that from a missed reorg.

**Test.** `connected_peers_vote_for_a_height_unless_its_latest_header_has_no_commitment` in `crates/protocol/tests/rules/history.rs`.
