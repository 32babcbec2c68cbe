# Bug 246: After 200 restarts, 1,000 relays that share 32 cores fall behind

**Open.**

**Found by** a language model repeating the run of [bug 75](bug-075-slow-producer-on-1000-hosts.md) with 1,000 processes on one machine.

**How it shows.** The roster has three regions on loopback, `memory_cache_mib = 16`, and 12 blocks. A fifth of the nodes pause at 6.05 s, and a fifth crash at 12.05 s, each for 3.5 s.
The worst read of each run, on 32 Intel Xeon cores:

| Witness | `9b6254a` | Now | CPU time per node and block, before and now |
|---|---|---|---|
| 1 MiB | 0.6 s | 2.8 s; 0.9 s | 25 ms; 27 to 36 ms |
| 5 MiB | 12.0 s | over 20 s, and the last block reached nobody; 18.9 s, and it missed two nodes | 62 ms; 82 to 86 ms |

In the first run with 5 MiB, the cores had no idle time from the restarts to the end. In the second, blocks before the restarts took at most 1.2 s.

**Cause.** Not traced. The machine is full, but the load does not fall once the restarts are over, and it is higher than with `9b6254a`. Three things that
the fixes added are suspects. Catch-up tallies all votes for each request and reply, which is about 40% of the CPU time of a simulated run with 1,000 nodes and two blocks.
A late commitment starts lookups at every node. A read that waits over 3 s makes its relay dial further nodes.

**Not fixed.** Computing parts of the tally lazily did not change its share of the profile, and was undone. The other two were not tried.

**Test.** None. The run needs 32 idle cores and depends on the wall clock, and no simulated form was written.
