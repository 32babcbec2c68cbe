# Bug 550: the flood cap closed honest peers, and sent chunks raised it without a limit

**Found by** a language model that compared promise P5 with that of 0.5.0 after the fix of [bug 456](bug-456-late-chunks-beyond-the-cap.md). No release has it.

**Symptom.** An honest peer with 15 MiB of late chunks lost its connection. And each GiB that a node had sent to a peer let that peer send 16 MiB more of any useless bytes.

**Cause.** Pushes, live requests and other requests each had credit of their own, so a node could ask for more than the cap. Sent chunks refunded 1/64 of their length, and the ledger saved the excess.

**Fix.** The close is gone. All credit together fits into the rest of the ledger, and unused push credit is lowered to leave room for requests. A sent chunk refunds only offers and requests that have arrived, up to 384 bytes.
[The decision](../flood-cap.md#credit-instead-of-a-close) has the options.

**Cost.** A peer that has wasted about 14 MiB gets few requests until its useful chunks have repaid that.

**Tests.** `late_chunks_of_an_honest_peer_neither_end_nor_pause_its_connection` in `crates/protocol/tests/rules/budgets.rs`. `late_chunks_within_credit_never_pause_a_peer` and `sent_chunks_pay_only_for_their_requests` in `crates/peers/tests/rules/budgets.rs`.
