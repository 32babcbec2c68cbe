# Bug 345: peers that dial a producer hold its blocks back

**Found by** a language model that wrote none of the code, testing faulty peers on real processes.

**Symptom.** 30 of 150 roster nodes dialed the producer, and offered it about one chunk of each block every 0.2 s. From the third block on, no node got anything, although all honest nodes had the first two.
One faulty peer and six observers delayed blocks by 2 to 3.6 s.

**Cause.** The majority whose completion ends a scatter included every peer that had offered a chunk, except honest standby peers. Any new offer of a roster node renewed the scatter's timer.
Two unfinished scatters hold the next one back.

**Fix.** At an origin, only the offers of recipients count, also just after a peer has started its exchange over. Since most recipients can be faulty too, the scatter ends 1 s after a quorum of an eighth
has the witness. A deadline after the last first copy, offers renew the timer only if they add a sixteenth of the witness for each recipient. A producer without mesh peers scatters to observers only if it has no private peer.

**Cost.** If an eighth of the recipients is over 1 s ahead of the majority, the producer no longer waits for that majority. See [the decision](../influence-of-peers.md).

**Tests.** `observers_that_trickle_offers_hold_no_block_back`, `majority_of_recipients_that_trickles_offers_holds_no_block_back` and `producer_scatters_nothing_to_observers_beside_a_private_peer`
in `crates/protocol/tests/rules/false_claims.rs`, and `scenarios/attacks/trickled-offers.toml`.
