# Bug 518: one distant upstream peer cannot feed a gateway (open)

**Found by** a language model that wrote none of the code, testing live delivery on real processes.

**Symptom.** With a round trip of 220 ms, the connection carries about 220 Mbit/s. The first witness of 60 MiB takes over 3 s, and each further one longer.

**Cause.** Both ends have a roster, so they set socket buffers of 4 MiB, which disables autotuning. Only a node without a roster gets 20 MiB.

**Fix.** None yet. Untried: the larger buffers between a gateway and its upstream peers. The size must precede the SYN, before a listener knows the peer.

**Test.** The expected failure `one_distant_upstream_peer_feeds_a_gateway` in `tools/simulator/tests/promises/followers.rs`: 6,339 ms for the slower of two blocks, with a bound of 7,500, against 1,926 with four peers (simulated). The simulator has its own copy of the sizes.
