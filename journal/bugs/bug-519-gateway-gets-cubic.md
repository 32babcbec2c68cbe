# Bug 519: a gateway with nearby upstream peers collapses under slight loss (open)

**Found by** a language model that wrote none of the code, testing live delivery on real processes.

**Symptom.** With a round trip of 6 ms and 0.3% loss, each witness of 50 MiB is later than the one before. With 10 ms they are on time.

**Cause.** `Endpoint` calls `use_mesh_bbr` only for `private_peers`, so a gateway's connections have CUBIC below 8 ms.

**Fix.** None yet. Untried: call it for upstream peers and reserved observers too.

**Test.** The expected failure `gateway_is_on_time_on_a_short_lossy_path` in `tools/simulator/tests/promises/followers.rs`: 3,902 ms for the slower of two blocks, with a bound of 5,000, against 718 at 10 ms (simulated). The simulator has its own copy of the rule.
