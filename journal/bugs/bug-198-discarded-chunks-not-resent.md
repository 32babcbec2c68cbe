# Bug 198: chunks that preceded their commitment were not sent again

**Found by** a language model testing reads through a neighbor whose finality is above the block.

**How it showed.** In a line of three relays, the middle one had finalized a greater height. A read of 60 MiB at the edge got 404 `downloading` after 20 s in 3 of 42 runs, and took 5 s instead of 0.9 s in 11.

**Cause.** The middle node discarded the chunks that the producer scattered, because it had no commitment yet. A peer sends no chunk twice unless a query starts the exchange over.
If the producer's own offer later opened the transfer, every neighbor but the producer got a query. The producer rejected each request for those chunks, and the middle node repeated them.
A stall sent no query either, because requests were open.

**Fix.** Each link remembers the greatest height of a chunk that had neither a transfer nor a body. An offer that opens a download at or below that height is answered with a query.

With real processes, 96 of 96 reads took at most 0.9 s; before, one of 24 did not end within 12 s. With six networks on two cores, reads still take up to 6 s, which was not traced.
The discarded chunks still count as wasted, which lowers the producer's credit.

**Cost.** One query, after which that peer serves the witness from an idle uplink only.

**Test.** `chunks_that_preceded_their_commitment_are_sent_again` in `crates/protocol/tests/rules/missed_witnesses.rs`.
