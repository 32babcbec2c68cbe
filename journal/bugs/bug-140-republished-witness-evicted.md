# Bug 140: A witness that was published again after a reset was evicted

Found by a language model testing the fixes of storage and signing.

**Symptom.** After `finality reset`, a producer published the same blocks again. When finality stalled, later publishes got 200 instead
of 507, and the confirmed witnesses were lost.

**Cause.** The fix of bug 91 evicted any reopened witness for any new one, without a sign that its branch was abandoned.

**Fix.** A publish durably removes its commitment from `reopened`. A listed witness is evicted only for the publish of a new block at
or below its height, or if another block was published at its height. So a reset that only corrects a height loses nothing.

**Cost.** Publishing a reopened block rewrites the list. If the new branch reaches this producer only above the abandoned witnesses,
they keep their space until finality passes them.

**Test.** `keeps_reopened_witnesses_whose_branch_continues_or_that_are_published_again` in `crates/relay/tests/node/own_bodies.rs`.
