# Bug 520: a rerouted connection has CUBIC for 300 s (open)

**Found by** a language model that wrote none of the code, testing live delivery on real processes.

**Symptom.** The round trip rises from 40 to 120 ms, with 0.2% loss. Witnesses of 20 MiB take 4 to over 20 s, for 300 s. A connection that opens on that path is on time.

**Cause.** Each restart of BBR ends in CUBIC while the round trip exceeds twice the kernel's minimum ([bug 32](bug-032-delay-step-lowers-rate.md)), which the kernel keeps for 300 s.

**Fix.** None yet. Untried: reconnect, or return to BBR without further restarts, so that it measures the path itself.

**Test.** The expected failure `returns_to_bbr_within_10_s_of_a_reroute` in `crates/transport/src/bbr.rs` shows the rule, with a bound of 300 s, but not the loss of throughput.
