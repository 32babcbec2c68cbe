# Bug 39: A witness that was missed while live was not fetched without a header

**Found by** the sweep (seed 6002565), and on real processes by two language models, testing commitments and suspected faults.

**How it showed.** A witness that preceded its schedule by 0.3 s was not fetched before its header. A relay without a validator never fetched a
witness that its neighbor could serve only after 9 s.

**Cause.** Nothing remembered a witness once its transfer had closed, or if it never had one. Only a header or a read opened another.

**Fix.** `crates/transfer/src/missed.rs` records up to 1,024 witnesses until they are complete or final: those announced as live, those that waited
for the schedule, and the four highest of any others. The node queries its neighbors for them, at intervals of an eighth of their age, at most a minute, and
when it gets a new neighbor. A query needs no transfer. An offer of the whole witness opens one, within the signer's share.

**Failed attempts.**

- Reopening on any offer made nodes download the available part of a withheld witness again and again, also from the peer that had corrupted it.
  Each identity now starts at most three attempts, and none after an invalid chunk.
- With more background downloads, their reservations made live witnesses evict bodies that awaited their headers (`eviction-before-header`).
  A background download is now evicted before such a body.

**Cost.** A witness that nobody holds costs 80 bytes on each link at each query until it is final. A node that catches up fetches four witnesses even without a validator.

**Tests.** The first three in `crates/protocol/tests/rules/missed_witnesses.rs`.
