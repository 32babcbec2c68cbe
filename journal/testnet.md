# Measuring real processes without disturbing them

All figures are from one 32-core virtual machine that other builds and tests kept busy (load average
40 to 100 unless stated), so the absolute times are pessimistic.

## The stand-in

**Problem.** The key number ends at the validator's last byte, and on a 2-core host the stand-in
competes with the relay for the CPU. It must also check every byte, on hosts that never see the
original.

| Question | Options | Choice |
|---|---|---|
| How to check the bytes | Regenerate the witness from its seed and compare; or end it with a hash of itself | The seal. One BLAKE3 pass gives both the verdict and the root for the history. Regenerating needs a second pass |
| When to hash | While streaming; or later | 400 ms after the last byte, inside the execution time. While streaming, it would take 60 MiB of hashing from the relay in mid-block |
| Where to read to | Keep the HTTP client's frames; or copy them into a buffer that is already mapped | The buffer. It costs one copy, spread over the stream; kept frames would be fresh pages for every block |

Only the chosen options were built. With two hosts of 2 cores each and 60 MiB, the read ended within
1 ms of the relay holding the witness in all 15 blocks. A receiving stand-in used 41 ms of CPU for
each block, and the producing one 98 ms.

**Wrong at first.** The producer read its own witness as soon as the publish call returned, so the
read and the hash both fell into its relay's upload. It now waits 1.2 s. The second side of an
equivocation failed the seal, so honest nodes reported an invalid witness, which the checker took
for blame without cause; both sides now execute.

## Starting relays

Setting the parent-death signal or a namespace between fork and exec makes the standard library fork
the runner, which holds 2 GiB of buffers in the demo; every page would then fault once more. So the
runner spawns itself with a hidden subcommand, which does both and then becomes the relay. That also
lets the demo run without the `witness-relay` binary, and never against a stale one.

## Namespaces

A routed hub was chosen over a bridge: the API's traffic ends at the hub and peer traffic passes
through it, so one forwarding hook separates them. As a check of the shaper, two nodes at 100 Mbit/s
moved 4 MiB in 370 to 432 ms; the floor is 336 ms and the simulator gave 368 ms. Ten nodes took 524
to 711 ms against the simulator's 469 ms, with almost no drops and no retransmission timeout.

The first throttle changed the token bucket in place. A queued offloaded packet larger than the new
burst then blocked the link until the fault ended, and a 114 KiB block took 4.6 s at 2 Mbit/s. The
queue is now discarded.

## 1,000 processes

| Run (5 MiB, 10 s apart) | Cores obtained | Padding per node before block 0 | Result |
|---|---|---|---|
| First | about 6 | 86 MB | 38 of 999 nodes got block 0 within 60 s; three publish calls never started |
| Padding waits for a confirmed round trip; relays at lower priority than the runner | about 5 | 0 | Block 0 complete after 25.5 s; later blocks lost |
| The same, on a quieter machine | about 10 | not recorded | Blocks 0 and 1 complete after 28 s and 23 s; later blocks lost |

The first run showed a feedback loop in the relay. Scheduling delay at startup looked like a long
path, so every loopback connection was warmed with up to 2 MiB of padding. That load delayed
heartbeats, silent connections were replaced (231,000 closed duplicates), and the new ones were
padded again. Padding now waits for three heartbeats that confirm the round trip without queueing.
On the simulated reference network that changed nothing: 816 ms against 813 ms. The two changes in
the second row were not measured apart.

The rest was capacity. An idle relay with about 50 peers used 5 ms of CPU each second, so heartbeats
alone took the 5 cores that the run obtained, and blocks that overlap never recover. On an idle
machine, with blocks 30 s apart and a backoff on replacement dials, all 4,000 reads succeeded in 2.5
to 4.1 s, at 1.72 downloaded copies.

The guess that the roster's 10 Gbit/s caused the rest was half right. With `claimed_uplink_mbit = 60`
and blocks 12 s apart, duplicates fell to 1.17 copies and CPU from 372 to 231 ms a block (which
includes the idle time between blocks), but blocks took 4.3 to 5.8 s.

## The first long run

Thirty minutes of `scenarios/soak.toml`, before the throttle fix, broke no promise but P3, in 2 of
809 blocks with a deadline. One was the blocked link above. The other coincided with the first
1,000-process run on the same machine. Resident memory stayed between 54 and 57 MiB.

The second run had no violation, but its download ratio was 1.40 against the
first run's 1.14. The median node downloaded 1.0 to 1.1 copies in each of the first ten minutes, and
1.1 to 2.0 in each later one. The rise began around the time that two 1,000-process runs loaded the
machine, and it outlasted them by 15 minutes. It came long before the last four adversaries. The
load was a coincidence: [floods.md](floods.md) has the cause.
