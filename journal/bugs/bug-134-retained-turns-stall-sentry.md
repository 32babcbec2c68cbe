# Bug 134: retained turns stall a sentry

**Found by** a language model testing the fixes to the commitment store. No release had it.

**Symptom.** With three days of two-minute turns, each schedule update cost a sentry 1.7 s of CPU time, and the next block took over 3 s.

**Cause.** The fix of bug 6 keeps old turns. A private node sent all of them at each change, and the sentry merged and stored them one
version at a time.

**Fix.** Only the turns from the first changed one are sent, and each frame is merged at once.

**Cost.** None.

**Tests.** `sentry_gets_only_changed_turns_and_stores_each_batch_once` in `crates/protocol/tests/rules/old_blocks.rs`.
