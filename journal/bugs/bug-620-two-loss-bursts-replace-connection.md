# Bug 620: two short loss bursts replace a connection (open)

**Found by** a language model that wrote none of the code, testing the fix of bug 618 on real processes.

**Symptom.** After a reroute from 80 to 220 ms without loss, a second burst of 1% loss for 200 ms closes both sentry connections of a private producer. That block takes 2.6 to 3.7 s, against 1.1 before connections were replaced at all.

**Cause.** `SocketPolicy::needs_replacement` compares only the first and the latest loss, and only 64 MiB without loss reset them.

**Fix.** None yet. Untried: reset those times after a sample without unsent bytes.

**Test.** The expected failure `two_loss_bursts_between_idle_periods_do_not_replace_the_connection` in `crates/primitives/tests/socket_policy.rs`. It shows the rule, not the delay.
