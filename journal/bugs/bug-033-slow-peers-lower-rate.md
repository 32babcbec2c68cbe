# Bug 33: Two slow peers lowered a producer's rate for everyone

**Found by** a language model testing delivery.

**How it showed.** Two of a producer's nine peers had links of 20 Mbit/s. Between blocks its estimate fell to 16 Mbit/s, and up to 6 of 20 blocks were late at all fast nodes.

**Cause.** Only the peers with a sample in the current period voted. Once the fast peers were complete, the slow ones were all of those.

**Fix.** A rate falls only if the latest votes of most peers show a queue as well, however old they are. That holds for the downlink too.
A publish [restores the rate](bug-031-stale-downlink-estimate.md) if any peer sees no queue, so a slow majority cannot lower it for the next block either.

**Cost.** If most peers are idle, a real queue lowers the rate only after their next heartbeats have been answered, which takes up to 1.5 s.

**Tests.** `two_slow_peers_do_not_throttle_the_producer` in `crates/simulator/tests/estimates.rs`, whose third block took 934 ms and takes 610;
`slow_minority_does_not_lower_the_rate_while_the_others_are_idle` in `crates/transfer/src/link/tests.rs`.
