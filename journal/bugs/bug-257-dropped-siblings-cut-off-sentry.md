# Bug 257: dropped siblings made a wiped node give up on its honest sentry

**Found by** a language model testing the fix of [bug 237](bug-237-hostile-pages-prolong-catch-up.md) on real processes.

**Symptom.** A producer equivocated, and signed 900 blocks at a later height, which a sentry without headers recorded. Its wiped private node, 220 ms away, stopped
waiting for it after 2.3 s, and delivered the second witness. With more siblings, that also happened without any latency.

**Cause.** The node records four blocks of a height and drops the rest, so those pages had no new commitments, and extended no wait. They were also charged to its budget for
the sentry's replies. In debt it sent no request, while the sentry's timeout ran.

**Fix.**

- At a height where it drops siblings, a pass skips to the next block that has an entry or a header. It would drop the others, and a new header repeats catch-up there.
- The announcements at such a height count as new commitments, up to 262,144 for each peer. Only a scheduled producer can create such a height.
- Catch-up may overdraw that budget by 256 KiB to ask a peer that has yet to cover a height.
- The peer's budget for requests had the same effect: 128 requests with 256 digests exhausted it. After 32 pages, a request that follows a full page has 8 digests.
- Only the scheduled signer's blocks exempt a height from probes, so a replaced producer cannot use these pages to delay its successor.

**Cost.** A hostile producer can delay a starting neighbor's readiness by up to 5 s for each height of its turns, instead of 1 s for eight heights.

**Tests.** `crates/commitment-store/tests/rules/dropped_siblings.rs`.
