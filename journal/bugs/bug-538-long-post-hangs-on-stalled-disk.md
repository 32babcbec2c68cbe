# Bug 538: a post of over 1,792 headers hangs on a stalled disk

**Found by** a language model that wrote none of the code, testing the fixes of storage.

**Symptom.** It had no response after 15 s, although headers need no disk.

**Cause.** Before each eighth batch it waited for a commit without a timeout.

**Fix.** That wait has the timeout of the call's last one.

**Cost.** Behind a slow disk, one commit can have all headers of a post.

**Test.** `post_of_any_length_returns_during_a_stall_and_is_not_reported_as_durable` in `crates/relay/tests/node/stalled_commits.rs`.
