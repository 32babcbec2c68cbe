# Bug 26: A Withdraw loop stopped a producer with few peers

**Found by** a language model testing faulty peers.

**How it showed.** One of four peers sent `Withdraw` and an empty offer every 50 ms. The producer sent it up to 7 GiB of one witness, its later
blocks reached nobody, and a publish call hung for 90 s. One faulty sentry could do the same to a private producer.

**Cause.** `Withdraw` erased what the peer had been sent. With few peers every chunk counts as rare, so the scatter never ended, and it preceded
all later ones. The daemon synced records only in a round that left no chunk to send.

**Fix.** A transfer counts the chunks sent to each identity, across resets and reconnects. Beyond one copy, the identity gets chunks only on request,
and only from an idle uplink. Repeats for a minority end half a deadline after the majority is complete. Offers that start over, and those of
observers, do not keep a scatter running. The daemon syncs in every round.

**Cost.** An honest peer that loses a partial body gets the end of its second copy at the lowest priority.

**Tests.** The three `withdraw_loop_` tests in `crates/protocol/tests/rules/peer_isolation.rs`. The change to the daemon has no test of its own:
without the loop, no known input keeps its rounds full.
