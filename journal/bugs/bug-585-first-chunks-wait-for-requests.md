# Bug 585: a mesh's first chunks wait at the producer's near peers

**Found by** a trace of the worst block of `hosts/1000/mesh-faults`, which took 1,489 ms (simulated).

**Symptom.** A near peer of the producer paused after 250 ms. Fifteen chunks that it had held for up to 100 ms reached no other node before 800 ms.

**Cause.** The first chunks should be pushed on, but only a chunk that was sent without a request carried that mark. A near peer's request arrives first,
so the peer got plain replies, and kept them for a whole round trip to its distant peers. The producer assumed that they had been passed on.

**Fix.** The recipient pushes each chunk from an origin to the peers whose round trip exceeds the age of the download, for at most a sixth of the deadline and within the existing budget of pushes.
Two smaller rules came with it: a silent peer is served last, and the last server of a download may fill the link. [The entry](../mesh-margin.md) has each gain.

**Cost.** 0.001 more download.

**Test.** `first_chunks_are_pushed_to_the_distant_peer_of_a_near_recipient` in `tools/simulator/tests/promises/meshes.rs`: 369 ms without the fix, and 161 with it.
