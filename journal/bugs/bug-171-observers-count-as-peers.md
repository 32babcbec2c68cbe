# Bug 171: Observers counted as connected peers

**Found by** a language model testing the API.

**Symptom.** A relay that had only observers lacked the warning "no peer is connected", and two observers silenced `WitnessRelayFewPeers`.

**Cause.** The status counted every connection.

**Fix.** It omits observers. `peers` still lists them.

**Cost.** None.

**Tests.** `observer_does_not_hide_that_no_peer_is_connected` in `crates/relay/tests/node/reports.rs`.
