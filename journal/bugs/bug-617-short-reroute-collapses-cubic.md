# Bug 617: a short reroute collapses the window of a lossy connection

**Found by** a language model that wrote none of the code, testing live delivery on real processes.

**Symptom.** The path to the sentries grows from 2 to 20 ms, with 0.3% loss. Every later witness of 20 MiB takes 3 to over 10 s. 0.5.0 needs 1.1 s.

**Cause.** The stale minimum round trip selects CUBIC, and each loss cuts its window. [The socket policy](../socket-policy.md) restarted it once a second, where private peers and meshes had 100 ms before. It returns to BBR only without a backlog.

**Fix.** CUBIC on a path with random loss is restarted at every sample. An overflowing queue keeps the interval of a second. The worst block takes 1.0 to 1.3 s (one machine, three runs).

**Cost.** Such a connection reacts less to loss. The worst block of `scenarios/mesh/packet-loss.toml` takes 1,614 ms, against 1,507 to 1,586 on earlier commits (one seed).

**Tests.** `restarts_cubic_at_every_sample_only_if_a_longer_path_has_random_loss` in `crates/primitives/tests/socket_policy.rs`, and `lossy_paths_that_lengthen_by_30_ms_are_on_time_again` in `tools/simulator/tests/estimates.rs`, which was an expected failure.
