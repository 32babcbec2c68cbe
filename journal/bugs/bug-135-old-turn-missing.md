# Bug 135: a relay that lacks an old turn passes on no witness of it

**Found by** a language model testing the fixes to the commitment store. It is a remainder of bug 6.

**Symptom.** A sentry had a new disk, and its own validator sent only the unfinalized turns. An untrusted private peer's read of an older
block stayed `unavailable`. A producer that had lost `state.redb` did not serve its own final witnesses either.

**Cause.** A node admits only commitments of the scheduled producer, and only a validator or a trusted peer may say who that is.
`Session` discarded each schedule once it was final, and the manual did not ask for those.

**Fix.** `Session` keeps the last 4,096 final turns. After it has sent its finality to a new relay instance, it sends those for which that relay
has no turn. No call waits for that. The manual tells other clients to do the same.

**Rejected.** Taking the turn from the reader would let any private peer have its own bytes relayed. A producer's own file does not prove
its turn either, because a failover may have replaced it.

**Cost.** Two more requests after each restart of the relay, and after a disk loss one for each schedule version.

**Still open.** If the validator has restarted too and does not send the old turns, nobody whom the relay may believe knows them.
Sending the old turn to the relay cures it. No rule in the relay can: an old commitment of the scheduled key and one of a key that a failover replaced, or that
was never scheduled, then give it the same inputs. Asking untrusted peers would let a majority of its neighbors name any producer.

**Tests.** `resends_a_final_turn_to_a_producer_that_has_lost_its_store` in `crates/relay/tests/node/session_faults.rs`, and the expected failure
`old_witness_passes_a_node_that_was_never_given_its_turn` in `crates/protocol/tests/rules/old_blocks.rs`.
