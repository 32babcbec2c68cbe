# Bug 190: a reset below the oldest tombstone permits a second witness

**Found by** a language model listing the state that a reset affects. Reproduced in virtual time.

**Symptom.** After such a reset, a relay accepts another commitment for a block that it had finalized. The producer must equivocate, or
have lost its signing record.

**Cause.** A relay keeps 131,072 tombstones, and store format 1 kept none. Below them, it cannot tell an old block from one of the new branch.

**Fix.** When a tombstone is dropped, its height and all below it are closed to its producer, as they already were for a commitment that expired
without finality. The bound is a height that this key has signed, so a finality that was set far too high closes nothing. `finality reset` names the keys.

**Cost.** After a rollback of more than three days, the new branch needs other keys up to those heights. One record for each producer.

**Store format 1** deleted a commitment 1,024 heights below finality, and left no trace. In run A, a relay of that release accepts block 1 and finalizes
height 2,000. In run B it has no block, and gets finality 2,000 by mistake. Both are upgraded and rolled back to 0, with equal files. A commitment for
block 1 must be refused in A, and should be accepted in B. This was first left open in favor of B.

**Second fix.** The conversion records the height up to which choices may be missing. A rollback below it closes those heights to the keys of the replaced schedule.
The rollback, not the conversion, selects the keys, because format 1 also removed old turns, and a validator sends three days of them again.
A header tells B from A: B's validator posts the chain's real height, which caps the closed heights. Without a header the relay refuses, and B needs other keys
or a new `state.redb`. Capping by the first header after the upgrade was rejected: a rollback before that header left A open.

The same height used to rise with every dropped tombstone, and stopped recalls for all keys. Dropping now closes only the key's own heights.

**What no fix can cover.** A key that signed before the upgrade, and is in no turn that the relay still has, looks like a new key. A finality above
the schedule, or a reset by a release before 0.5.0, leaves no bound at all. Those heights pass catch-up, as after a lost disk.

**Tests.** In `crates/commitment-store/tests/rules/retention.rs`: the two tests `reset_below_`, `wrong_finality_in_store_format_1_closes_no_height_above_the_headers`
and `dropped_tombstones_do_not_stop_the_recall_of_another_key`. With the stores of real releases: `crates/relay/tests/node/releases.rs`.
