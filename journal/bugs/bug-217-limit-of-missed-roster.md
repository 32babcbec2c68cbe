# Bug 217: a node refused the witnesses that a missed roster had allowed

**Found by** a language model testing rosters and returning nodes on real processes.

**Symptom.** A roster raised `max_witness_mib`, and two more followed. A relay that had been offline, or had lost its disk, never got a witness that
needed the raised limit. Its read stayed at `awaiting_commitment`.

**Cause.** Peers offer no expired roster. The node applied its own older roster, or the default, to those heights.

**Fix.** Below its oldest roster, and across a gap in versions, a node raises its limit to what its chosen peers report
(`infer_missed_limits` in `crates/roster-exchange/src/exchange.rs`). Roster nodes now send each other their limits once version 1 is gone.

| Heights | Peers that must report the limit | Result |
|---|---|---|
| Below the oldest roster | More than half of the chosen ones, connected or not, and at least two | Stored, and reported to all peers |
| Those whose rosters at least half of the connected chosen peers no longer offer | Two | In memory |
| Any other gap, which may include the next block | More than half of the connected chosen ones | In memory |

A limit in memory is passed only to private peers and observers, so that it cannot sustain itself.

**Failed attempt.** The first fix had only the last row. A second tester showed that peers with newer disks then outvoted those that had had the roster.

**Rejected.** Having no limit there: if an operator skips versions, such a gap covers the present heights.

**Cost.** One small frame for each connection and change. The previous release reports nothing. Two faulty chosen peers can raise a node's limit at the
heights of expired rosters while they are connected, and a faulty majority can do so permanently. A witness still needs the scheduled producer's signature.

**Still open.** If only one chosen peer knows the limit, the node cannot distinguish it from a faulty one, and waits. The same holds for a minority while most
peers still apply an older roster to that height. A fix needs the signed roster as proof, and nodes keep no expired roster.

**Tests.** In `crates/roster-exchange/tests/exchange/previous_roster.rs`, from `node_takes_the_limit_of_an_expired_roster_that_it_never_had_from_its_peers`
to the expected failures `node_takes_the_limit_of_an_expired_roster_that_only_one_peer_had` and
`node_takes_the_limit_of_an_expired_roster_from_a_minority_while_most_peers_catch_up`.
