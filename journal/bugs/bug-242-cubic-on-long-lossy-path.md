# Bug 242: Configured CUBIC is late on a long, lossy path

**Open.**

**Found by** the sweep: seed 9100031 and four others in [bug 76](bug-076-late-blocks.md), with up to 27 s.

**How it shows.** Two simulated nodes have links of 1 Gbit/s, a round trip of 227 ms and 0.1% loss. With `congestion_control = "cubic"`, three witnesses of 4 MiB take 2.4, 4.0 and 8.2 s. With the default, each takes 0.4 s.

**Cause.** CUBIC reduces its window at each loss, and needs seconds to restore it on such a path. In a line or a ring, one connection carries the whole witness.

**Not fixed.** No change was built. The default selects BBR on this path. The relay would have to override the configured algorithm, or open several connections to one peer.

**Test.** The expected failure `long_lossy_path_meets_the_deadline_with_each_congestion_control` in `crates/simulator/tests/promises/links.rs`.
