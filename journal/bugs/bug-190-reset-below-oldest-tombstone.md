# Bug 190: a reset below the oldest tombstone permits a second witness

**Found by** a language model listing the state that a reset affects. Reproduced in virtual time.

**Symptom.** After such a reset, a relay accepts another commitment for a block that it had finalized. The producer must equivocate, or
have lost its signing record.

**Cause.** A relay keeps 131,072 tombstones, and store format 1 kept none. Below them, it cannot tell an old block from one of the new branch.

**Fix.** When a tombstone is dropped, its height and all below it are closed to its producer, as they already were for a commitment that expired
without finality. The bound is a height that this key has signed, so a finality that was set far too high closes nothing. `finality reset` names the keys.

**Cost.** After a rollback of more than three days, the new branch needs other keys up to those heights. One record for each producer.

**What no fix can cover.** The release with store format 1 deleted a commitment 1,024 heights below finality, and left no trace. In run A, a relay
of that release accepts block 1 and finalizes height 2,000. In run B it has no block, and gets finality 2,000 by mistake, which is what a reset is for.
Both are upgraded and reset to 0, with equal files, and so are all peers. A commitment for block 1 must be refused in A and accepted in B. Refusing it
from every key would stop B for good. This affects only heights that were 1,024 below finality before the upgrade.

**Tests.** In `crates/commitment-store/tests/rules/retention.rs`: `reset_below_the_oldest_tombstone_permits_no_second_witness`, and for run A the
expected failure `reset_below_the_retention_of_store_format_1_permits_no_second_witness`.
