# Bug 240: The backlog of a private producer drains slower than its uplink permits

**Found by** a language model testing delivery on real processes.

**How it shows.** A private producer publishes 12 MiB every 2 s on links of 200 Mbit/s, and is cut off for 9 s. The last of those five witnesses arrives 7 s after its return. The deadline does not cover them.

**Cause**, traced in virtual time, where it takes 6.7 s. That is more than the links require: one copy of the five, and of the two that are published meanwhile, takes 3.7 s.
A live witness is divided between the two sentries. A missed one is not, and each sentry requests it from the producer. For 11 witnesses of 132 MiB, they read 194 MiB from it, which is about five more copies.
Live witnesses go first, and by then a third one has been published. If publishing stops at the return, the backlog takes 5.0 s, and one copy 2.7 s.

Both sentries requested in index order. Once one was just behind the other, it asked the producer for every chunk that was still on its way to the other.

**Fix.** A sentry requests a missed witness from a private node in random order, the rarest chunks first, and with a third of the queue (`list_holders` in `crates/transfer/src/scheduler.rs`).
The order also applies to a live witness whose private origin no longer scatters. The backlog takes 4.8 s. This was not repeated on real processes.

**Failed attempt.** The random order alone gave 5.8 s: with a long queue, about a third of the chunks were still requested by both.

**Cost.** The private node reads such a witness from its disk in random order.

**Test.** `backlog_of_a_private_producer_drains_at_the_rate_of_its_uplink` in `crates/protocol/tests/rules/private_nodes.rs`. The rate there is that of the nodes' own pacing.
