# Bug 587: a backlog delays live blocks

**Found by** the runs on [500 hosts](../hosts-500.md#the-three-causes), and the simulator.

**Symptom.** A restarted producer, a restarted starved node and a restarted mesh node were late while they fetched missed witnesses.

**Cause.** Old chunks took the cores of the first two, and the downlink of the third. At the producer they also delayed the upload and the hashing, of which the transfers knew nothing.

**Fix.** A producer fetches no old chunk from the start of an upload to the end of its first copy, and serves none during that copy. A starved node fetches none beside a large live witness.
Mesh nodes pace the old chunks for a peer that lacks one. [The entry](../mesh-margin.md) has each gain.

**Cost.** Catch-up takes longer: [4.9 s instead of 3.6](../backlog-beside-live-blocks.md#rules-that-gain) for four witnesses in a mesh. An old read at a producer waits for the upload, for at most a third of the deadline, and for the first copy.
A producer with cores of half the speed is still late in most runs, with a mean of 1,577 ms (simulated).

**Test.** `producer_pauses_its_catch_up_from_the_start_of_the_upload`, `starved_host_pauses_its_backlog_for_a_live_witness` and `backlog_of_a_restarted_node_does_not_delay_its_live_block` in `tools/simulator/tests/promises/`.
