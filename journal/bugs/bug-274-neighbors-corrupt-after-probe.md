# Bug 274: A mesh producer did not detect neighbors that began to corrupt after its probe

**Found by** the scenario `mesh/slow-servers`, whose last block took from 1,432 to 1,979 ms as unrelated changes altered which nodes turn faulty.

**Cause.** The producer requested one chunk back from each peer, in the first 100 ms. In the traced run, four of its peers passed that probe, got many of the first copies, and then downloaded the witness from it alone.
That fits nodes that begin to corrupt at 140 ms and are excluded by everyone else.

**Fix.** The producer also requests each peer's 16th and 64th chunk back, and so excludes such a peer and sends its chunks to others (`crates/transfer/src/forecast/origin.rs`).
The scenario takes 1,301 ms. With 36 nodes and four seeds that were not used to choose the rule, such a block takes 895 to 961 ms instead of 1,135 to 1,424.

**Cost and limit.** The replies count as wasted bytes, so these probes use only the credit that a peer has earned with useful chunks. A producer that has downloaded nothing, or is late in a long turn, makes only the first probe.

**Test.** `producer_detects_neighbors_that_begin_to_corrupt_after_its_first_probe` in `crates/simulator/tests/promises/meshes.rs`.
