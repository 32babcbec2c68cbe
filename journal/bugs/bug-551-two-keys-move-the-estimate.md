# Bug 551: two keys made a sentry refuse an honest producer, and a restart admitted a removed node

**Found by** a language model that wrote none of the code, testing the fix of [bug 457](bug-457-future-heights-refuse-a-member.md) on real processes. No release has the first part.

**Symptom.** At height 3, one node announced 600 and 800 with two scheduled keys. A sentry that gets only the schedule then refused the producer that a roster removes at 500. After a restart, such a sentry admitted a removed node for 10 to 30 s.

**Cause.** A second signer counted as proof of a skipped turn. The estimate was not stored.

**Fix.** The rule of the second signer is deleted: only 300 s without progress skip a turn, or 10 s at a start. The estimate then continues from the lowest witnesses, so a signer of a later turn never wins against a running chain.
The estimated finality is stored with the reported finality that it was made under. Another finality discards it, and a rollback lowers it.

A second signer after 10 s without progress was rejected by reasoning: an ordinary failover halts the chain that long, and keys cost a scheduled producer nothing.

**Cost.** A sentry that has missed the end of a turn always follows a roster change 300 s late. A restart no longer ends an early refusal ([bug 459](bug-459-one-signer-moves-uncontradicted-estimate.md)): a finality does.

**Tests.** `two_keys_do_not_advance_the_estimate_beside_the_chain` and `node_without_headers_refuses_a_removed_node_until_a_rollback` in `crates/peers/tests/rules/rosters.rs`.
