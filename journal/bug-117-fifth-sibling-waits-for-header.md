# Bug 117: a fifth block of one height is not fetched before its header

**Open. Found by** a language model that restored the siblings which precede their headers ([bug 78](bug-078-weakened-tests.md)).

**How it showed.** A producer publishes five blocks for one height, 2 s apart, and a node has the header of none. The node holds the first four on time. It fetches the
fifth only when the header comes, which took 28 ms for 1 MiB in the simulator. So the block is late by its header's delay. None of the sweep's runs of eight siblings among
seeds 1 to 1,499 shows this, because their headers are at most 3 s late.

The same limit applies at each node on the way, other than a sentry without headers. With a private producer and a private reader, the fifth block
took at most 0.6 s in virtual time once those nodes had its header, and had not arrived after 30 s while one lacked it.

**Cause.** `BLOCKS_PER_HEIGHT_MAX` admits four commitments without a header for each height and signer. It bounds what a flooding producer can make every node store and download.

**Not fixed.** No change was built. Displacing an older sibling would forget an accepted commitment, which P1 forbids. A higher limit only moves the failure.
What remains to try is a limit that grows with time, by one sibling for each deadline. Catch-up's rules for dropped siblings assume the constant, and would have to change with it.

**Tests.** `fifth_sibling_is_fetched_before_its_header` is an expected failure. `fifth_sibling_is_delivered_after_its_header` passes.
