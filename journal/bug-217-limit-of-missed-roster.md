# Bug 217: a node refused the witnesses that a missed roster had allowed

**Found by** a language model testing rosters and returning nodes on real processes.

**Symptom.** A roster raised `max_witness_mib`, and two more followed. A relay that had been offline, or had lost its disk, never got a witness that
needed the raised limit. Its read stayed at `awaiting_commitment`.

**Cause.** Peers offer no expired roster. The node applied its own older roster, or the default, to those heights.

**Fix.** Below its oldest roster, and across a gap in versions, a node raises its limit to what more than half of its chosen peers report
(`infer_missed_limits` in `crates/roster-exchange/src/exchange.rs`). Roster nodes now send each other their limits once version 1 is gone.
They pass an inferred limit only to private peers and observers, so that it cannot sustain itself.
Having no limit there was rejected: if an operator skips versions, such a gap covers the present heights.

**Cost.** One small frame for each connection and change. The previous release reports nothing, so the fix needs a majority of upgraded peers that
know the limit. A faulty majority of a node's chosen peers can raise its limit at those heights.

**Tests.** `node_takes_the_limit_of_an_expired_roster_that_it_never_had_from_its_peers`, `one_peer_cannot_raise_the_limit_across_a_gap_in_versions`
and `limit_that_was_inferred_from_lagging_peers_ends_when_they_catch_up` in `crates/roster-exchange/tests/exchange/previous_roster.rs`.
