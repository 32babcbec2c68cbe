# Bug 616: a congested link of 2 Mbit/s replaces its connections (open)

**Found by** a language model that wrote none of the code, testing the transport on real processes.

**Symptom.** A node with 24 peers behind 2 Mbit/s and a buffer of 100 ms uses up to several hundred connections for 5 MiB, and takes up to 79 s where the link needs 21.

**Cause.** `ss` shows that about half of all packets are retransmitted. BBR ignores loss and keeps at least four packets in flight, so 24 connections offer 96 packets to a path that holds 20.
Retransmission timeouts then back off beyond the 2 s after which a connection counts as broken. Its replacement adds a handshake, an initial window and repeated requests.
It also measures its minimum round trip through the full queue, so it never falls back to CUBIC.

**Attempts.** One machine, each run's connections (24 are needed) and seconds:

| Rule | Connections | Time |
|---|---|---|
| Before [the socket policy](../socket-policy.md) | 240, 250, 57 | 79, 74, 37 |
| With it | 49, 31, 62, 126 | 33, 30, 40, 63 |
| `congestion_control = "cubic"` | 29, 29 | 31, 29 |
| CUBIC after two seconds with under 128 KiB and a loss of a quarter | 36, 78, against 36, 40 without | 31, 51, against 28, 32 |
| The fallback to CUBIC also during loss recovery | 73, 45, 33, against 43, 60, 52 without | 40, 28, 28, against 30, 34, 30 |

Neither rule gains beyond the noise, and neither is in the code. Untried: a slow downlink that requests from fewer peers, and a stall limit that grows while replacements of several peers succeed.

**Test.** None in CI: the simulator's queues cause no retransmission timeouts.
