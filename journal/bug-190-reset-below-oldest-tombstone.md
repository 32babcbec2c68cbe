# Bug 190: a reset below the oldest tombstone permits a second witness

**Found by** a language model listing the state that a reset affects. Reproduced in virtual time. **This bug is open.**

**Symptom.** After such a reset, a relay accepts another commitment for a block that it had finalized. The producer must equivocate, or
have lost its signing record.

**Cause.** A relay keeps 131,072 tombstones, and store format 1 kept none. Below them, it cannot tell an old block from one of the new branch.

**Rejected.** Closing those heights to the known producers would refuse the new branch too. After a finality that was set far too high
under store format 1, which a reset is meant to correct, it would close all future heights.

**Test.** `reset_below_the_oldest_tombstone_permits_no_second_witness` in `crates/commitment-store/tests/rules/retention.rs` is expected to fail.
