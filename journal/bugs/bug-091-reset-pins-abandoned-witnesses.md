# Bug 91: After `finality reset`, a producer could not publish the new branch

Found by a language model testing the operator's procedures.

**Symptom.** Every publish got 507 with the advice to send finality, which cannot advance without a block.

**Cause.** The own witnesses of the abandoned branch were above finality again, and filled `unfinalized_limit_mib`.

**Fix.** The reset lists the commitments that it reopens in the file `reopened`. When a publish lacks space, their witnesses become
evictable, the highest first. Releasing all of them at once was rejected: a reset may only correct a wrong height, and then the same
blocks are still needed. A range of heights could not tell the two branches apart. The list also keeps the repair of own witnesses from
fetching the evicted ones again.

**Cost.** One more file in the data directory after a reset.

**Test.** `witnesses_that_were_final_before_a_reset_give_way_to_the_new_branch` in `crates/relay/tests/node/own_bodies.rs`.
