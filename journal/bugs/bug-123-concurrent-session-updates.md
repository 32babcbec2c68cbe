# Bug 123: a `Session` call succeeds for an update that was never sent

**Found by** a language model testing the fixes to the client. No release had it.

**Symptom.** Concurrent calls for finality 10 and 9 both succeeded, and the relay had 9. Two conflicting schedules both succeeded.

**Cause.** The fixes of bugs 55 and 83 let a later update replace an unconfirmed one, also while its call was waiting.

**Fix.** An update whose call is waiting is not replaced. A confirmed verdict removes the earlier ones that it corrects.

**Cost.** None.

**Tests.** `each_of_two_concurrent_updates_gets_the_answer_of_the_relay` in `crates/relay/tests/node/session_faults.rs`.
