# Bug 124: `Session` mishandles verdicts on two witnesses of one block

**Found by** a language model testing the fixes to the client. No release had it.

**Symptom.** After a failover with the same block hash, the second `post_verdict` got `ambiguous_verdict`. A verdict for one root discarded
the undelivered one for the other.

**Cause.** The fix of bug 22 treated two reads as ambiguous even with a verdict between them, and compared verdicts by block alone.

**Fix.** A read after a verdict replaces the root, and a verdict replaces only one for the same root.

**Cost.** The relay still refuses such a verdict from a client that sends no root, because it cannot tell it from a repeat of the first.

**Tests.** `delivers_the_verdicts_on_two_witnesses_of_one_block` in `crates/relay/tests/node/session_faults.rs`.
