# Bug 222: small witnesses take seconds after a link falls to 0.5 Mbit/s

**Open. Found by** the sweep (seeds 9100077, 9100838, 9101615 and 9101899). A language model traced them. Figures are simulated.

**How it shows.** A node's link falls from 200 Mbit/s or more to 0.5. A witness of up to 66 KiB, which that link carries in 1.1 s, takes 5 to 8 s. Other nodes are on time.
Seed 9100234 misses the bound for slow links after a fall to 10 Mbit/s, and was not traced.

**Cause.** Before the first reply, a slow link looks like a slow peer. The node asks up to six peers for one chunk, and the copies share the link. Connections then
count as silent and are replaced, and the new ones carry padding. Even a second copy misses the deadline.

**Failed attempt.** No padding during a stalled download or on a slow downlink. Of 80 runs (ten failing scenarios with eight seeds each), 45 failed before and 43 after,
and the sum of their latencies fell by 1%.

**Test.** `single_chunk_is_on_time_after_a_link_falls_to_half_a_megabit` in `crates/simulator/tests/promises/links.rs` is an expected failure.
