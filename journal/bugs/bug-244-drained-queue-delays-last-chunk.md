# Bug 244: the last chunk waited for a queue that had drained

**Found by** CI: `failures/producer-restart` exceeded its bound of 1,750 ms at one node, with 1,786.

**How it showed.** That node had all chunks but one, which waited for a round trip in the congestion window of a peer in Tokyo. It stayed idle for 100 ms
before it asked a neighbor, which replied in 3 ms.

**Cause.** A request does not expire while its reply may be in the node's own downlink. That queue is the median of each peer's latest sample.
At the end of a download most peers fall silent, so their samples still showed a queue of about 60 ms.

**Fix.** For the last chunks of the only live download, the queue counts as empty if the downlink is not congested, no chunk has arrived for `queue_us`,
and the latest frame did not wait (`discard_drained_queue` in `crates/transfer/src/link/mod.rs`). The node takes 1,707, and the next four slowest are unchanged.
The block is still late, for the reason in [bug 76](bug-076-late-blocks.md).

**Cost.** A peer with false timestamps can have those last chunks requested twice sooner.

**Tests.** That scenario's bound, and `reply_clock_catches_up_once_chunks_have_stopped_and_a_frame_did_not_wait` in `crates/transfer/src/link/tests.rs`.
