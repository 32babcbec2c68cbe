# Bug 618: a burst of loss replaces healthy connections

**Found by** a language model that wrote none of the code, testing live delivery on real processes.

**Symptom.** Five blocks after a harmless reroute, 200 ms of 1% loss close both connections of a private producer. That block takes 1.5 to 3.1 s instead of 1.0.

**Cause.** The fix of [bug 520](bug-520-rerouted-path-keeps-cubic.md) replaced a connection after any two lost packets while its minimum round trip was stale.

**Fix.** The losses must span 1.5 s, without 64 MiB of lossless transfer between them. The block takes 0.9 s (one machine, two runs).

**Cost.** A path that keeps losing packets is replaced later, and usually in mid-block. Two bursts within 64 MiB still replace a connection.

**Test.** `isolated_loss_bursts_on_a_longer_path_do_not_replace_the_connection` in `crates/primitives/tests/socket_policy.rs`.
