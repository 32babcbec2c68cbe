# Bug 325: an archive postpones witnesses without an attempt

**Found by** a language model that wrote none of the code, testing stored data.

**Symptom.** If no peer listed the missing witnesses, about one was fetched per round, and the rounds grew fourfold. By the code, the delay after a
long time with a full disk could exceed the peers' retention.

**Cause.** Only one block is searched for at a time, and the others counted as failed. Nothing shortened a delay.

**Fix.** They wait in a queue. Each success permits a further search at a time, up to eight, and each failure lengthens a pause, up to a minute. A
delay is at most an hour. A successful write makes the refused ones due.

**Cost.** An archive that lacks witnesses which nobody holds searches about once a minute.

**Test.** `archive_searches_for_each_witness_that_no_peer_lists` and `archive_that_was_full_for_long_fetches_as_soon_as_its_disk_takes_a_witness` in
`crates/protocol/tests/rules/archives.rs`.
