# Bug 9: catch-up omitted the commitments of a replaced producer

**Found by** a language model testing commitments on real processes.

**Symptom.** A producer lost its disk while its three peers had a failover for the height. It signed a second witness, although all
three had the first on record. A plain node delivered a second witness after the fail-back.

**Cause.** Replies and digests left out entries of descheduled signers, and nothing said so. It was the fifth hole of one kind, so
catch-up was rewritten around an invariant, which also covers bugs 10 to 12, 17, 40, 43 and 59.

**Invariant.** A node accepts or signs nothing for a block while a commitment that a reachable honest peer holds for it could have been
withheld or dropped, for any reason.

**Fix.**

- A request names turns of the *requester's* schedule, and the peer sends what it holds of those producers, whatever its own schedule says.
- A reply reports the heights at which the peer knows of anything else. When the requester's schedule changes there, the height is
  unconfirmed until that peer has answered again. A sentry, and any node in its first ten minutes, passes such reports on.
- Three ready peers no longer end the wait for a fourth. Every chosen or connected peer is awaited, up to a timeout.
- Confirmed heights are a set, not one range with a remainder. Each height is decided by itself (`sync/quorum.rs`).

**Rejected.**

| Option | Result |
|---|---|
| Send all descheduled entries | A replaced producer that had flooded makes every later catch-up download and refuse them. Not built |
| Hash them into the digests | Nodes that differ in them resend the bucket at every poll, and old releases never match. Not built |
| Send the whole schedule | 65,536 turns are 3.6 MB. A request names 4 turns, and up to 32 where the peer has reported something |
| Restart a peer's timeout when it first connects | Restarts took up to 2 s, and several of 300 sweep seeds got a late block. Only a peer that connects after the timeout gets its own |

**Cost.** `SyncRequest` and `SyncReply` have a trailing field each, which older releases skip. A peer of such a release still omits
descheduled entries. A restart takes 1 s if a chosen peer is down, where three ready peers used to end it in one round trip.

**Tests.** `choice_survives_a_failover` and `restored_sentry_reports_a_commitment_that_its_peers_have_descheduled` in
`crates/commitment-store/tests/rules/lost_choices.rs`. The `choice_survives_` tests there check the invariant every 10 ms, for eleven
reasons, with seeded peer counts, delays, orders of updates and a hostile peer.
