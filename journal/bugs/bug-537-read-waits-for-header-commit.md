# Bug 537: a stalled disk delays a session's reads of cached witnesses

**Found by** a language model that wrote none of the code, testing the fixes of storage.

**Symptom.** With a file system frozen for 2 s, a session read a cached witness 2.0 s after its header, instead of within 250 ms.

**Cause.** The fix of [bug 512](bug-512-crash-loses-recent-headers.md) made a post wait up to 5 s for its commit, and a session's reads wait for its posts.

**Fix.** A session's post, a range and an embedded post only begin the commit. Any other post waits 100 ms at most: [the decision](../durable-updates.md#headers).

**Cost.** A crash during that commit loses the header, which a session posts again. On a disk whose commits take over 100 ms, a plain post gets `"durable": false`.

**Test.** `post_of_a_session_waits_for_no_commit` and `post_of_any_length_returns_during_a_stall_and_is_not_reported_as_durable` in `crates/relay/tests/node/stalled_commits.rs`.
