# Bug 519: a gateway with nearby upstream peers collapses under slight loss

**Found by** a language model that wrote none of the code, testing live delivery on real processes.

**Symptom.** With a round trip of 6 ms and 0.3% loss, each witness of 50 MiB is later than the one before. With 10 ms they are on time.

**Cause.** `Endpoint` calls `use_mesh_bbr` only for `private_peers`, so a gateway's connections have CUBIC below 8 ms.

**Fix.** Any connection moves to BBR once it loses packets, whatever its role and round trip. See [the socket policy](../socket-policy.md). On real processes the worst of 12 blocks takes 0.9 s.

**Cost.** A short, lossy path of a mesh or a private node has CUBIC for its first 100 to 200 ms of load.

**Tests.** `gateway_is_on_time_on_a_short_lossy_path` in `tools/simulator/tests/promises/followers.rs` (3,902 ms before), and `short_path_has_bbr_only_while_it_loses_packets` in `crates/primitives/tests/socket_policy.rs`.
