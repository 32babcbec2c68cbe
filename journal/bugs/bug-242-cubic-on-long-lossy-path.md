# Bug 242: Configured CUBIC is late on a long, lossy path

**Open.**

**Found by** the sweep: seed 9100031 and four others in [bug 76](bug-076-late-blocks.md), with up to 27 s.

**How it shows.** Two simulated nodes have links of 1 Gbit/s, a round trip of 227 ms and 0.1% loss. With `congestion_control = "cubic"`, three witnesses of 4 MiB take 2.4, 4.0 and 8.2 s. With the default, each takes 0.4 s.

**Cause.** CUBIC reduces its window at each loss, and needs seconds to restore it on such a path. In a line or a ring, one connection carries the whole witness.

**Not fixed.** No change was built. The default selects BBR on this path. The relay would have to override the configured algorithm, or open several connections to one peer.

**Test.** The expected failure `long_lossy_path_meets_the_deadline_with_each_congestion_control` in `crates/simulator/tests/promises/links.rs`.

**Sweep seed 188** is a mild case: 0.01% loss, and up to 1.7 s. CI required it to be on time, and 0.4.0 was, by chance. With catch-up by segment it has two late blocks,
because other frames shift the simulated losses. With the scenario's `seed` from 1 to 400, 0.4.0 has 267 late blocks in 217 runs, and the new catch-up 257 in 206.
One run therefore showed nothing about either version. `late_block_count_of_cubic_on_lossy_paths_does_not_rise` replaces it: seeds 1 to 80 may have at most the 61 late blocks of
0.4.0 (now 57). The sweep still checks the other promises of seed 188, and checks the deadline of seed 301 instead.
The replacement has two weaknesses. It does not bound how late a block is: the worst of those runs takes 4.5 s with 0.4.0, and 4.7 s now. And the count has a standard deviation of about 7, so
an unrelated change can exceed 61. Compare 400 seeds before concluding anything from that.
