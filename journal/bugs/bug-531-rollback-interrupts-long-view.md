# Bug 531: a rollback interrupts a long view

**Found by** a language model that wrote none of the code, reading the fix of bug 311.

**Symptom.** A long `PUT /v1/chain` got `stale_epoch` although its turns and some of its headers had applied.

**Cause.** Its later headers apply without `view_lock`, so a higher epoch could come between two batches.

**Fix.** A higher epoch waits for the views that have begun. Pending headers therefore need no epoch.

**Cost.** Such a rollback, and the calls behind it, wait for the rest of that view.

**Test.** `rollback_does_not_interrupt_a_long_view` in `crates/relay/tests/node/headers.rs`.
