# Bug 621: a very lossy path that grows by under 40 ms keeps CUBIC (open)

**Found by** a language model that wrote none of the code, testing the fix of bug 617 on real processes.

**Symptom.** A sentry's path with 2% loss grows from 2 to 20 ms. Later blocks of 15 MiB take over 6 s, and most reads time out. A connection that opens on that path takes 0.3 s.

**Cause,** by reading. The kernel's minimum round trip is stale, so each restart ends in CUBIC, and the next loss ends its slow start. The core reports no step below 40 ms, so the connection is not replaced.

**Fix.** None yet. Untried: replace a connection that has had a stale minimum, random loss and unsent bytes for 1.5 s, whatever the step.

**Test.** The expected failure `lasting_backlog_with_loss_after_a_small_step_gets_bbr_or_a_new_connection` in `crates/primitives/tests/socket_policy.rs`. It shows the rule, not the delay.
