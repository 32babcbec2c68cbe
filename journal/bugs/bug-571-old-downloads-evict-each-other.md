# Bug 571: a restarted node's old downloads evict each other and live witnesses

**Found by** a language model that traced the reads which stayed late after the fix of [bug 570](bug-570-stalled-read-recruits-roster.md), in the simulator.

**Symptom.** With memory for three witnesses, a busy restarted node took over 5 s for a live block, and 9 s for five old ones. One download was evicted with 75 of its 80 chunks.

**Cause.** Up to four old downloads of 5 MiB got memory, whatever its size. A lower height that found a source evicted a higher one, and together they left no room for a complete live witness until the validator had read it.
This may also be why a node on a saturated core once waited [19 s for five missed witnesses](../independent-check-0.5-final.md#open). That run was not repeated.

**Fix.** A further old download gets memory only while all of them fit in half of the cache. One that trickles does not count.

**Cost.** With memory for fewer than four witnesses, old ones are downloaded one at a time. The default still permits two of 60 MiB.

**Test.** `old_downloads_of_a_restarted_node_evict_no_unread_live_witness` in `tools/simulator/tests/promises/restarts.rs`. Its scenario took 5,935 ms without the fix, and 1,959 with it.
