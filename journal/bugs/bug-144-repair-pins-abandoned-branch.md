# Bug 144: The repair of own witnesses filled the limit with an abandoned branch

Found by a language model testing the fixes of storage and signing.

**Symptom.** After a rollback, a producer with an emptied data directory fetched its abandoned witnesses from peers. Publishes of the
new branch got 507.

**Cause.** The fix of bug 1 keeps every witness of the key above finality. Only `reopened` named exceptions, and it is in the data
directory and lists only blocks that were final.

**Fix.** An own witness that came from peers is stored as `.replica.own`. Like a reopened one (bug 140), it becomes evictable when a
publish of another branch lacks space. The name survives a restart, and a publish of the same bytes replaces it.

**Cost.** At the limit, a fetched witness of a competing branch can be evicted before it is final. The abandoned witnesses are still
downloaded.

**Test.** `fetched_own_witnesses_are_unpinned_only_for_another_branch` in `crates/relay/tests/node/own_bodies.rs`.
