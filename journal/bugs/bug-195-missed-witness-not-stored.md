# Bug 195: A holder did not store a witness that it had missed

**Found by** a language model that repeated `stores_its_share_and_unread_bodies_and_catches_up_from_the_holders` with random stalls of up to 1.8 s.

**How it showed.** In 2 of 46 runs, a relay had completed every witness and yet lacked one on disk: once of its share, once one that its validator had not read.

**Cause.** After a pause, a node reads an announcement that is too old to be live. It takes the witness up as missed only at its next maintenance, up to
50 ms later. If the query of a stalled peer came first, the download counted as one for that peer alone, and such a body is not stored.

**Fix.** A download that a peer's query starts is the node's own if the node would fetch that witness as missed (`open_for_offer` in
`crates/transfer/src/selection.rs`).

**Cost.** None.

**Test.** `missed_body_is_stored_although_the_query_of_a_peer_started_its_download` in `crates/protocol/tests/rules/evicted_bodies.rs`.

## Second fix

A language model testing storage found that a returning holder never stored an older witness that a peer had read just before its own validator: four of ten were on disk.
A read made the download the node's own only while that was incomplete. The first read of such a body now offers it to the disk cache, and all ten are stored.
`body_that_was_fetched_for_a_peer_is_stored_once_the_validator_reads_it`, in the same file, shows it.
