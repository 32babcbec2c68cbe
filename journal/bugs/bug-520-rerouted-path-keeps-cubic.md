# Bug 520: a rerouted connection has CUBIC for 300 s

**Found by** a language model that wrote none of the code, testing live delivery on real processes.

**Symptom.** The round trip rises from 40 to 120 ms, with 0.2% loss. Witnesses of 20 MiB take 4 to over 20 s, for 300 s. A connection that opens on that path is on time.

**Cause.** Each restart of BBR ends in CUBIC while the round trip exceeds twice the kernel's minimum ([bug 32](bug-032-delay-step-lowers-rate.md)), which the kernel keeps for 300 s.

**Fix.** No socket option resets that minimum. So the sender closes a connection that has lost packets for 1.5 s with a stale minimum, 1.5 s or more after the core has found the path longer, and at most once a minute for each peer. See [the socket policy](../socket-policy.md).

**Cost.** The new connection starts with a small window, so the block in flight and the next one can still take up to 6 s (simulated).
A replacement in mid-block at a private node of 0.5.0 with one sentry and a nearly full path took 10 to 12 s for that block, against 3 s (one machine, twice, 40 MiB at 220 ms). The cause is unknown, and it was not repeated after [bug 618](bug-618-loss-burst-replaces-connections.md).

**Tests.** `lossy_paths_that_lengthen_are_on_time_from_the_third_block_on` in `tools/simulator/tests/estimates.rs`, `asks_for_a_new_connection_only_if_a_longer_path_has_random_loss` in `crates/primitives/tests/socket_policy.rs`,
and `sample_replaces_the_connection_of_an_identity_at_most_once_a_minute` in `crates/peers/tests/rules/dialing.rs`.
