# Bug 400: each restart in a restored network began the recovery anew

**Found by** a language model that wrote none of the code, attacking the fix of [bug 394](bug-394-restored-network-waits-for-every-node.md) on real processes.

**Symptom.** A restored network had continued with one node down. After an ordinary restart, a reader without roots never got the block that it had missed, and a producer signed nothing for 13 s.

**Cause.** The recovery stays active while that node is down. Each start took its own highest header as the limit of the old heights, and waited again.

**Fix.** The record `Recovering` stores that limit, and that the wait has timed out. A further loss replaces the record.

**Cost.** Such a restart still waits up to 3 s for private peers. A store that began empty without a sign of a loss does not keep the limit, so a restart within its 30 s can wait 30 s again.

**Test.** `restart_in_a_restored_network_waits_neither_again_nor_for_blocks_since_the_restore` in `crates/commitment-store/tests/rules/recovery_timeouts.rs`.
