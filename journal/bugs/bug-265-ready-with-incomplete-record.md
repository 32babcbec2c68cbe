# Bug 265: A producer was ready although its incomplete record refused each publish

**Found by** a language model testing upgrades and rollbacks.

**Symptom.** After a rollback with `9b6254a` and an upgrade, or with a record that was given up, each publish got 503. `/readyz` was 200, and `status` had no warning.

**Cause.** The refusal of [bug 208](bug-208-record-signs-below-known-block.md) had no counterpart in readiness.

**Fix.** After such a refusal at the next height, or at the tip if it [applies above it](bug-283-unready-after-refusal-at-tip.md), that key's relay warns and is not ready, until a publish at that height or above passes the check.

**Cost.** The relay is ready until the first refusal. The check needs the block's hash, and with a signer a round trip, which `/readyz` without a token must not cause.

**Test.** `producer_is_not_ready_while_its_incomplete_record_refuses_the_next_block` in `crates/relay/tests/node/signing_records.rs`.
