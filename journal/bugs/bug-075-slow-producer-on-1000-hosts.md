# Bug 75: A slow producer on 1,000 hosts

**Fixed in its simulated forms, and not retested on 1,000 hosts.** A producer now has [at most 48 recipients](../bounded-producer.md).

**Found by** [a run on 1,000 hosts](../host-series.md#1000-hosts).

**How it showed.** 8 of 12 blocks were late, up to 6.4 s. One producer sent 18 MiB/s on a link of 112, with idle cores. Its rate estimate was not recorded.

**Cause.** Not known. Bugs [31](bug-031-stale-downlink-estimate.md), [32](bug-032-delay-step-lowers-rate.md) and [33](bug-033-slow-peers-lower-rate.md) each give that symptom.
So does a fault that was found with them: connections in slow start had no vote, and without votes a lowered rate did not rise during an upload.
A simulated producer stayed at 18 MB/s for seconds that way. Whether that happened on the hosts is a guess.

**Fix.** All four are fixed. With 1,000 processes on one machine, no producer's first block was slow before the faults, but the machine fell behind after the restarts: [bug 246](bug-246-restarts-saturate-shared-cores.md).

**Test.** `peers_in_slow_start_raise_a_lowered_rate` in `crates/transfer/src/link/tests.rs` covers the fourth. The expected failure `delay_spikes_do_not_throttle_the_producer` in `crates/simulator/tests/estimates.rs` shows the form below.

Two conditions of those hosts were simulated with 60 nodes and two blocks of 60 MiB, one seed each. With 700 ms of extra delay to half of the nodes until 1 s before the first block,
the worst took 802 ms. With tunnels and cores of half the speed, it took 1,462. Neither shows the miss. Repeated short pauses, as a model of steal time, left no node due, and gave no result.

**A simulated form.** Steal time was modelled as delay spikes of random length on all of the producer's paths, with 33 nodes. In 7 of 60 such scenarios, most nodes were late, by up to 3.6 s. All seven had spikes for over 30% of the time.
In the test's scenario the producer sends 21 to 42 MiB/s for 1.4 s. Every peer reports a spike as a queue, so the uplink's estimate falls. With that reduction disabled, three seeds took 1,303 to 1,446 ms instead of 1,508 to 2,191.
The reduction stays, because a producer whose link really slows down needs it. No rule that tells the two apart was built.

The model is harsher than steal time, because a packet at the end of a spike is delayed by its whole length. And the producer of the hosts' first block lost only 14%. So it is not shown to be the hosts' cause.
Regular spikes of 20 to 150 ms (1,335 ms at worst), and up to 150 ms of jitter or 3% loss at the producer alone (1,008), were on time.

**With pausing hosts.** The [model of steal time](../steal-time.md) shows the miss of the 401 hosts. The test `blocks_of_a_busy_producer_take_as_long_in_a_larger_roster` in `tools/simulator/tests/busy_hosts.rs` is its small form.
