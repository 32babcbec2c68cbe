# Bug 230: after a path lengthened, restarts of BBR starved its connections

**Found by** a language model testing delivery on real processes, with the kernel's TCP over emulated links.

**How it showed.** A private node's round trip to its sentries rose from 2 to 25 ms. It then received 15 Mbit/s, and had not recovered 40 s later.
If it was the producer, no node got a witness. Rosters and meshes had the same fault. The simulator's BBR does not have it.

**Cause.** BBR's window is twice the rate times the minimum round trip, so it shrinks if the path is over twice as long. BBR would measure the minimum anew after 10 s.
But each restart takes it from the socket, which keeps it for 300 s (`bbr_init`, `tcp_min_rtt_wlen`).

**Fix.** Once the smoothed round trip has been above twice that minimum for 1 s, or the core reports a longer path, each restart ends in CUBIC's slow start. The first lower sample selects BBR again
(`BbrRestarter` in `crates/relay/src/transport/socket.rs`).

The slowest block of 60 MiB in seconds, with four processes and links of 1 Gbit/s, one run each:

| Round trip, ms | Before | After |
|---|---|---|
| Private validator, 2 to 25 | unread after 15 | 1.1 |
| Private producer, 2 to 25 | unread after 15 | 1.0 |
| Roster, 10 to 55 | unread until the step ended | 0.9 |
| Roster, 10 to 100 | the same | 1.0 |
| Mesh, 2 to 25 | the same | 0.8 |
| Mesh, 2 to 151 | 13.5 | 1.3 |

**Cost.** A busy path of 2 ms also exceeds the threshold, and then uses CUBIC too. With 0.1% or 1% loss, and on links throttled to 10 and 200 Mbit/s, the slowest block moved by at most 0.1 s.

**Configured BBR** was at first exempt, and recovered only after its own 10 s: five blocks took 1.7 to 6.9 s. It now gets the same restarts, and the slowest block of the first row takes 1.2 s with it (one run).
So `congestion_control = "bbr"` uses CUBIC while the minimum is stale.

**Tests.** `restart_avoids_bbr_while_the_minimum_round_trip_is_stale` and `connection_stops_using_a_stale_minimum_round_trip_within_one_block_interval`, in the same file, check the rule with given samples.
No test in CI measures the blocks: the simulator's BBR takes a new minimum at each restart, and real ones need root, a link emulator and wall-clock limits.

**Since 0.5.0,** unsent bytes replace the timer of 1 s, and the tests are in `crates/transport/src/bbr.rs`: see [Broken connections](../broken-connections.md#a-longer-path).
