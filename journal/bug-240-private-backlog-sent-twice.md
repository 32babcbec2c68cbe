# Bug 240: The backlog of a private producer drains slower than its uplink permits

**Open.**

**Found by** a language model testing delivery on real processes.

**How it shows.** A private producer publishes 12 MiB every 2 s on links of 200 Mbit/s, and is cut off for 9 s. The last of those five witnesses arrives 7 s after its return. The deadline does not cover them.

**Cause**, traced in virtual time, where it takes 6.7 s. That is more than the links require: one copy of the five, and of the two that are published meanwhile, takes 3.7 s.
A live witness is divided between the two sentries. A missed one is not, and each sentry requests it from the producer. For 11 witnesses of 132 MiB, they read 194 MiB from it, which is about five more copies.
Live witnesses go first, and by then a third one has been published. If publishing stops at the return, the backlog takes 5.0 s, and one copy 2.7 s.

**Not fixed.** No change was built. The sentries would have to request different chunks of a missed witness and exchange them, which changes the requests of every node that catches up.

**Test.** The expected failure `backlog_of_a_private_producer_drains_at_the_rate_of_its_uplink` in `crates/protocol/tests/rules/private_nodes.rs`. The rate there is that of the nodes' own pacing.
