# Bug 246: After 200 restarts, 1,000 relays that share 32 cores fall behind

**Found by** a language model repeating the run of [bug 75](bug-075-slow-producer-on-1000-hosts.md) with 1,000 processes on one machine.

**How it shows.** The roster has three regions on loopback, `memory_cache_mib = 16`, and 12 blocks. A fifth of the nodes pause at 6.05 s, and a fifth crash at 12.05 s, each for 3.5 s.
The worst read of each run, on 32 Intel Xeon cores:

| Witness | `9b6254a` | Now | CPU time per node and block, before and now |
|---|---|---|---|
| 1 MiB | 0.6 s | 2.8 s; 0.9 s | 25 ms; 27 to 36 ms |
| 5 MiB | 12.0 s | over 20 s, and the last block reached nobody; 18.9 s, and it missed two nodes | 62 ms; 82 to 86 ms |

In the first run with 5 MiB, the cores had no idle time from the restarts to the end. In the second, blocks before the restarts took at most 1.2 s.

**Cause.** The machine is full, and catch-up costs more than with `9b6254a`. A profile of 250 relays on 8 cores showed two parts:

- Each tick recomputed the heights that are final at peers once for each peer, for as long as a node ran after its first start. That was 10% of all CPU time with witnesses of 256 KiB.
- Each reply and request of catch-up tallies all votes, which was 42% during the start. Restarted relays were ready after 0.9 to 1.5 s instead of 0.4 to 1.2 s,
  and with 5 MiB after 2.9 to 5.8 s instead of 0.2 to 2.7 s.

A late commitment also starts lookups at every node, and a read that waits over 3 s dials further nodes. Their share was not measured.

**Fixed in part.** The tick takes linear time. That did not cure the run: with 1,000 relays on a machine that was not idle, seven blocks missed 20 to 999 nodes.
In the same conditions, three blocks of `9b6254a` missed one or two. Computing parts of the tally lazily did not change its share of the profile, and was undone.

**Tests**, in `crates/commitment-store/tests/rules/catch_up_delays.rs`: `idle_tick_takes_linear_time_in_the_number_of_peers`, and the expected failure
`catch_up_takes_linear_time_in_the_number_of_peers`. They show those causes. The run itself needs 32 idle cores and depends on the wall clock.

**Since 0.5.0.** With [Catch-up by segment](../catch-up-by-segment.md), a reply changes only its sender's share of the tally, and the expected failure passes. That did not cure the run: repeated with 1,000 relays, it still collapsed.
[Mass restarts](../mass-restarts.md) has the feedback loops and their fixes. 600 relays on 32 EPYC cores are now on time, 800 are late after the restarts, and 1,000 exceed that machine without any fault.

**The last cause.** The relays of that run have no room for a witness on disk. When a busy node read a witness that only its producer still held, its peers fetched it too, and so did theirs.
That is [bug 570](bug-570-stalled-read-recruits-roster.md). [Fetches for roster members](../fetches-for-members.md#real-processes) has the runs after its fix.
