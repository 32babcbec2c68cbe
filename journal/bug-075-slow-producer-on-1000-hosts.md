# Bug 75: A slow producer on 1,000 hosts

**Open: not reproduced, and not retested on hosts.**

**Found by** [a run on 1,000 hosts](host-series.md#1000-hosts).

**How it showed.** 8 of 12 blocks were late, up to 6.4 s. One producer sent 18 MiB/s on a link of 112, with idle cores. Its rate estimate was not recorded.

**Cause.** Not known. Bugs [31](bug-031-stale-downlink-estimate.md), [32](bug-032-delay-step-lowers-rate.md) and [33](bug-033-slow-peers-lower-rate.md) each give that symptom.
So does a fault that was found with them: connections in slow start had no vote, and without votes a lowered rate did not rise during an upload.
A simulated producer stayed at 18 MB/s for seconds that way. Whether that happened on the hosts is a guess.

**Fix.** All four are fixed. With 1,000 processes on one machine, no producer's first block was slow before the faults, but the machine fell behind after the restarts: [bug 246](bug-246-restarts-saturate-shared-cores.md).

**Test.** `peers_in_slow_start_raise_a_lowered_rate` in `crates/transfer/src/link/tests.rs` covers the fourth. No test shows the miss itself, because nothing reproduces it.

Two conditions of those hosts were simulated with 60 nodes and two blocks of 60 MiB, one seed each. With 700 ms of extra delay to half of the nodes until 1 s before the first block,
the worst took 802 ms. With tunnels and cores of half the speed, it took 1,462. Neither shows the miss. Repeated short pauses, as a model of steal time, left no node due, and gave no result.
