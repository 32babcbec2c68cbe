# Bug 522: followers get the blocks of an outage long after their gateways (open)

**Found by** a language model that wrote none of the code, testing live delivery on real processes.

**Symptom.** A group of 70 was cut off for 16 s, with witnesses of 7 MiB. Its gateways uploaded about 50 copies of each, and the last follower needed 13 s more than they.

**Cause.** `insert_chunk` scatters a chunk from an upstream peer only if its witness has been live, so each follower requests the others from the gateways. Below 128 chunks all begin at chunk 0, and can exchange little.

**Fix.** None yet. Untried: scatter every unfinalized witness that is new to the group.

**Test.** The expected failure `followers_get_the_blocks_of_an_outage_within_400_ms_of_a_gateway` in `crates/protocol/tests/rules/followers.rs`: 690 ms for six witnesses of 1 MiB and 80 nodes, with a bound of 1,200 (virtual time). Four took 530 ms, and 100 ms without the outage.
