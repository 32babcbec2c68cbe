# Bug 450: a sentry that gets only the schedule admitted a removed node

**Found by** a language model that wrote none of the code, testing the manual on real processes.

**Symptom.** The node stayed connected as a roster member, and read live witnesses until a further roster took effect.

**Cause.** The previous roster admits its nodes until the change is final. A relay without a validator estimates the height from live witnesses, but never had a finality. One whose validator had stopped kept its last.

**Fix.** The same estimate, the lowest live height of 10 s, counts as the finality for admission. It is stored with the rosters, and a rollback lowers it. [Bug 457](bug-457-future-heights-refuse-a-member.md) replaced this estimate.

**Cost.** Such a relay may refuse the node before the change is final. The authorities have signed the removal, and relays with a validator still wait.

**Test.** `node_without_headers_refuses_a_removed_node_until_a_rollback` in `crates/peers/tests/rules/rosters.rs`.
