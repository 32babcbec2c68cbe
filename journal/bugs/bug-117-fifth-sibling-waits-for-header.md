# Bug 117: a fifth block of one height is not fetched before its header

**Found by** a language model that restored the siblings which precede their headers ([bug 78](bug-078-weakened-tests.md)).

**How it showed.** A producer publishes five blocks for one height, 2 s apart, and a node has the header of none. The node holds the first four on time. It fetches the
fifth only when the header comes, which took 28 ms for 1 MiB in the simulator. So the block is late by its header's delay. None of the sweep's runs of eight siblings among
seeds 1 to 1,499 shows this, because their headers are at most 3 s late.

The same limit applies at each node on the way, other than a sentry without headers. With a private producer and a private reader, the fifth block
took at most 0.6 s in virtual time once those nodes had its header, and had not arrived after 30 s while one lacked it.

**Cause.** `BLOCKS_PER_HEIGHT_MAX` admits four commitments without a header for each height and signer. It bounds what a flooding producer can make every node store and download.

**Fix.** A further sibling is admitted if it is announced within 16 heights of the latest header, and 1 s or more after the signer's previous one. A peer
that sends them faster gets none admitted. A node without any header applies the interval to all signers together. Catch-up keeps the constant, and a
height at which it has dropped a sibling still needs the header.

**Rejected.** Displacing an older sibling would forget an accepted commitment, which P1 forbids. A higher limit only moves the failure.

**Cost.** A hostile producer near the chain's height can make nodes fetch one more witness a second, up to 1,024 for each height.

**Tests.** `fifth_sibling_is_fetched_before_its_header` and `siblings_at_the_rate_of_the_chain_are_fetched_only_near_the_latest_header` in
`crates/protocol/tests/rules/early_announcements.rs`.
