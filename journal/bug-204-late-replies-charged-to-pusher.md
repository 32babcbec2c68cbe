# Bug 204: a peer's late replies are charged to honest pushers

**Found by** a language model testing the fix of [bug 183](bug-183-duplicates-exhaust-honest-credit.md) on real processes. No release had it.

**Symptom.** One peer answered each request with zeros once the relay held the chunk. Each relay read 73 to 83 MiB in 13 s, against 10 MiB
before that fix. The peer got no penalty, and no block was late.

**Cause.** `try_charge_pusher` charges an overtaken reply to the pusher, and a duplicate is not verified.

**Open.** No fix was built. The shifted bytes could be bounded for each server, and spare the pusher's reserve. The fix of bug 183 stays,
because its stall of 5 s was worse.

**Test.** The expected failure `late_replies_are_charged_to_their_sender` in `crates/protocol/tests/rules/peer_isolation.rs`.
