# Bug 220: the shared limit on speculative witnesses refused those of a fast chain

**Found by** the sweep (seed 6009304). A language model traced it.

**How it showed.** With a block every 50 ms and headers up to 3 s late, a node fetched a witness only after its header, 2,750 ms after the publish.

**Cause.** The fix of [bug 184](bug-184-live-future-witnesses-pause-relays.md) admits four witnesses a second that are over 16 heights above the latest header. A header refunded
its signer's own limit, but not that shared one. So an honest chain above that rate exhausted it.

**Fix.** Each header refunds one of its producer's charges to the shared limit (`refund_signer` in `crates/transfer/src/admission.rs`). A flooder has no headers, and gets no refund.

**Cost.** The limit rises by at most the rate of the chain.

**Test.** `blocks_of_a_fast_chain_with_lagging_headers_stay_live` in `crates/protocol/tests/rules/excess_commitments.rs`.
