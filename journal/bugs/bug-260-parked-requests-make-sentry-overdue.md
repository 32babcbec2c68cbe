# Bug 260: Withheld witnesses of one chunk made an honest sentry overdue

**Found by** a language model testing floods on real processes. It is a regression of [bug 41](bug-041-backlog-drains-slowly.md).

**How it showed.** The next producer announced about 80 witnesses of 1,000 bytes and supplied none. The present producer's block then reached no private validator within 5 s.

**Cause.** A private node parks a request at its sentry for each such witness. Only 64 expired ones could be abandoned. The next stayed open, so the sentry was overdue and was asked for nothing.

**Fix.** A peer gets a parked request only while that could still be abandoned, and an expired one always is (`can_park_request` in `crates/transfer/src/scheduler.rs`). None of nine reads is late.

**Cost.** At that limit, a witness of one chunk is requested after the peer offers it, which takes one round trip more.

**Test.** `withheld_single_chunk_witnesses_do_not_make_a_sentry_overdue` in `crates/protocol/tests/rules/excess_commitments.rs`.
