# Bug 232: A burst of witnesses is late behind a small memory cache

**Found by** a language model testing small memory caches on real processes.

**Symptom.** Six witnesses of 10 MiB were published at once. Private nodes behind a sentry with `memory_cache_mib = 16`, at a round trip
of 50 ms, had them after up to 3.0 s. With the default cache they took at most 0.9 s. One block every 2 s is on time with either cache.
With 1 MiB and a block every 50 ms, a witness of 10 bytes between two of 12 MiB took 2.0 s even at the producer's neighbor, also with `9b6254a`.

**Cause.** Only two witnesses always fit (bug 221). A third live one evicts a complete witness that a slower peer has not yet received,
and the sentry then fetches it again or reads it from disk. Which timer makes up the delay has not been examined.

**Not fixed.** No change was built. The new witness could wait for that memory, but then one slow peer would delay every later block.

**Test.** The expected failure `burst_of_witnesses_passes_a_small_memory_cache_within_the_deadline` in `crates/protocol/tests/rules/budgets.rs`,
which has no disk cache.
