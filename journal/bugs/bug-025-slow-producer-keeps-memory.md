# Bug 25: A slow producer kept all memory from the next one

**Found by** a language model testing faulty peers.

**How it showed.** A producer announced two witnesses of 128 MiB and sent one chunk of each every 0.3 s. No relay got any block of the next producer.
An honest producer with 20 Mbit/s had the same effect.

**Cause.** Memory went to the oldest live download, and any chunk kept a download live. Three more resources had the same order, and tests showed the first two:

- 64 small downloads filled the transfer table;
- a sentry held a private producer's witness back behind the unfinished ones of another;
- slow downloads kept the slots for reads of old blocks, and the stall timers of all later downloads from running.

**Fix.** `crates/transfer/src/precedence.rs` orders memory by signer. Once a signer's first download is past the deadline, its others give way, and
each signer's first download precedes the later ones of its class. The oldest download keeps its memory, so that an overloaded node still completes
something, and one body of another signer always fits beside it. A full table replaces the last download of the signer that has the most. A scatter
waits only for those of its own signer, or for complete bodies. A download waits at most five deadlines for that of another signer. What is
evicted is [fetched later](bug-039-missed-witness-not-fetched.md).

Evicting only overdue downloads was rejected: a producer can announce withheld witnesses just before each block of its successor.

**Cost.** A partly downloaded witness of a late signer may be downloaded again. Beside a download that fills the cache alone, memory exceeds
`memory_cache_mib` by one witness, within the earlier bound of twice the largest.

**Tests.** The first four in `crates/protocol/tests/rules/signer_isolation.rs`.
