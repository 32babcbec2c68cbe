# Bug 24: A request flood was not capped

**Found by** a language model testing faulty peers.

**How it showed.** A peer, or an observer, repeated requests for nine stored witnesses in turn. The relay read 4 GiB in 22 s, charged under 50 KB,
and its own blocks reached nobody.

**Cause.** What a peer had requested was recorded in the transfer. A ninth transfer replaced the peer's oldest, so every request was new and
therefore free. The rejections filled the uplink's pacer. A reconnect erased the same record, also for offers.

**Fix.** An offer or request is free only where that record is complete: in a live transfer, on a connection that is older than it. Any other is
`Provisional`. The identity's account holds at most 128 KiB of those, each chunk sent to it repays a 64th of its length, and the excess counts as
control traffic. The same flood now gets 2.6 MiB read in 20 s.

Keeping the records of closed transfers was rejected: any bound on them is one more number for the flooder to exceed.

**Cost.** A flooder's burst grows by 128 KiB. Requests for old witnesses of under 6 KiB partly use the control budget.

**Test.** `requests_that_cycle_through_more_bodies_than_the_table_holds_are_capped` in `crates/protocol/tests/rules/peer_isolation.rs`.
