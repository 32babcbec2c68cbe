# Bug 32: A longer path or a stopped clock lowered the rate for up to 20 s

**Found by** a language model testing delivery.

**How it showed.** A producer's one-way delay rose from 5 to 50 ms, or its clock stopped during a pause of 0.3 s. The next ten blocks of 60 MiB took up to 16 s.

**Cause.** The base delay is the minimum of 10 to 20 s, so every peer reported the step as a queue. The rate fell every 60 ms, and nothing checked that the queue got shorter.

**Fix.**

- A negative round trip shows a step of a clock. What one direction has lost is added to the other at once (`link/delay.rs`).
- A lowest delay of at least 20 ms that recurs in three periods, over more than a round trip, becomes the base delay if it cannot be this node's queue: the node was idle,
  or its load fell by 30%, or a chunk took no longer than a small frame, or the opposite direction had an equal step (`link/plateau.rs`). If most peers show such a step, the reductions of the rate are undone.
- A connection in slow start now votes if it sees no queue. After a step, the longer round trip put every connection back into slow start, and without any vote
  a lowered rate stayed where it was for the whole upload.

The simulator has the new faults `delay_paths` and `pause_clock`, and its TCP follows a changed round trip. The table has the block at the step and the next one, in ms
(simulated: 8 nodes of 1 Gbit/s, 60 MiB, a round trip of 10 ms before the step).

| Step, one way | CUBIC, before | CUBIC, after | BBR, after |
|---|---|---|---|
| 45 ms at the producer | 16,318; 15,214 | 1,939; 933 | 792; 654 |
| 45 ms at a validator | 15,107; 13,892 | 3,080; 1,441 | 1,051; 760 |
| 150 ms at the producer | 34,968; 27,058 | 5,535; 6,000 | 1,692; 902 |
| 150 ms at a validator | 25,475; 26,848 | 9,473; 9,459 | 4,062; 1,888 |

A validator that is 310 ms from all its peers is also late without a step: its first block takes 1,589 with BBR and 4,812 with CUBIC.

**Failed attempts.** Requiring the same delay in consecutive periods left a validator with CUBIC at 14,197, because its small windows add a round trip to some frames.
Counting only the steps of one period never gave a majority where connections detected the step at different times.

**Cost.** A constant queue of other traffic counts as path delay until it drains once.

**Tests.** `pause_that_stops_the_clock_does_not_throttle_the_producer`, `longer_paths_do_not_throttle_the_producer` and `longer_paths_do_not_throttle_a_validator` in
`crates/simulator/tests/estimates.rs`, and `crates/transfer/src/link/tests.rs`.
