# Bug 262: one slow peer made each old read through a new sentry take 36 s

**Found by** a language model testing faulty peers on real processes.

**Symptom.** A mesh peer looked up about 100 invented final blocks. At the sentry it omitted the `lookup` extension, and answered each `SyncRequest` after 0.9 s.

**Cause.** A recall waits until each peer without the extension has been asked. Those requests had one queue, in order of arrival.

**Fix.** The requesters of the queued lookups take turns.

**Rejected.** A timeout for the time in the queue: a flood would then make the node choose without asking an honest peer.

**Test.** `lookups_that_wait_for_a_slow_peer_do_not_delay_those_of_another_requester` in `crates/commitment-store/tests/rules/lookup_floods.rs`.
