# Bug 232: A burst of witnesses is late behind a small memory cache

**Open, in part.**

**Found by** a language model testing small memory caches on real processes.

**Symptom.** Six witnesses of 10 MiB were published at once. Private nodes behind a sentry with `memory_cache_mib = 16`, at a round trip
of 50 ms, had them after up to 3.0 s. With the default cache they took at most 0.9 s. One block every 2 s is on time with either cache.
With 1 MiB and a block every 50 ms, a witness of 10 bytes between two of 12 MiB took 2.0 s even at the producer's neighbor, also with `9b6254a`.

**Cause.** Only two witnesses always fit (bug 221). A third live one evicts a complete witness that a slower peer has not yet received,
and the sentry then fetches it again or reads it from disk.

**Fixed.** Traces showed four further causes, besides [bug 239](bug-239-evicted-search-not-repeated.md).

| Cause | Rule |
|---|---|
| A small witness did not fit beside the download of a large one of the same signer | One live body always fits beside the first download. The witness of 10 bytes takes 0.1 s on real processes |
| A chunk that found no memory was discarded, and its sender refused to repeat it until the download stalled | A query follows as soon as there is memory |
| A body that was evicted within 50 ms of its completion counted as missed, and its second download evicted the next | Closing a complete transfer records the completion |
| A fetch for a peer waited 1.5 s for a live body that no validator would read, and 520 ms for each body that the peer had already been sent | Both are evicted for it |

In 143 random simulated bursts that were not used to write these rules (six witnesses of up to 12 MiB, 20 to 100 ms apart, with 1 or 16 MiB at each of 3 to 8 nodes), the late scenarios fell from 33 to 15.
The worst block took 4.4 s. Before, four scenarios took over 17 s and one never delivered.

**Still open.** A peer asks again only when its download has stalled, and a relay without a disk cache keeps a live body that its validator has not read. Where every node holds two witnesses and
they keep arriving every 100 to 400 ms, a backlog after a fault evicts itself: with 30 such blocks and one faulty node, 23 of 90 scenarios were late (26 before), by up to 15 s (27 s before).

**Failed attempt.** A live download waited up to 520 ms for the memory of a body that a peer still lacked. The expected failure passed, and late bursts fell from 24 to 16. But with one paused or cut-off peer,
eleven of those 90 scenarios went from under 0.3 s to between 1.9 and 17 s, although each such peer was awaited only once. It was undone.

**Tests.** The expected failure `burst_of_witnesses_passes_a_small_memory_cache_within_the_deadline` in `crates/protocol/tests/rules/budgets.rs`,
which has no disk cache. The last four tests of `evicted_bodies.rs` beside it show the fixed causes.
