# Bug 518: one distant upstream peer cannot feed a gateway

**Found by** a language model that wrote none of the code, testing live delivery on real processes.

**Symptom.** With a round trip of 220 ms, the connection carries about 220 Mbit/s. The first witness of 60 MiB takes over 3 s, and each further one longer.

**Cause.** Both ends have a roster, so they set socket buffers of 4 MiB, which disables autotuning. Only a node without a roster gets 20 MiB.

**Fix.** In every role, a direction gets 20 MiB once it carries 2 MiB in a round trip. Sizes are set after the handshake, so that the window scale permits both. Where the kernel caps a size, autotuning continues from it. See [the socket policy](../socket-policy.md).
On real processes with `rmem_max` of 4 MiB and `tcp_rmem` of 32 MiB, the first block takes 1.75 s, and later ones 1.4 s.

**Cost.** Behind a policer at 227 ms, the larger buffers let more bytes overshoot: 240 ms for the first block, and 50 ms for later ones (simulated).

**Tests.** `one_distant_upstream_peer_feeds_a_gateway` in `tools/simulator/tests/promises/followers.rs` (6,339 ms before), and `crates/primitives/tests/socket_policy.rs`.
