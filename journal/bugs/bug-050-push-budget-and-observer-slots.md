# Bug 50: Whoever came first took the origin's pushes, or the observer slots

**Found by** reading the journal and the code.

## The first announcer

**How it showed.** In a test, one faulty node announced before the origin, and it and a second one scattered one chunk 70 times. The relay then
made 6 pushes of other chunks, where at least 20 are expected.

**Cause.** A relay had two budgets for pushes, one for the first announcer and one for all others. Two faulty peers could empty both.

**Fix.** Beyond those budgets, each identity that scatters has an equal share of a third, which no other peer can use.

**Cost.** Faulty scatterers can cause more pushes. The excess grows with the logarithm of their number.

**Test.** `faulty_first_announcer_leaves_the_pushes_for_the_origin` in `crates/protocol/tests/rules/peer_isolation.rs`.

## Observer slots

**Cause.** Someone with more addresses than a relay has slots won every expired lease by dialing fastest, or released a slot and took it again from another address.

**Fix.** Refused addresses wait in the order of their first dials (`crates/peers/src/observer_queue.rs`), for as long as they redial within 5 s. Free,
idle and expired slots go to the head of that queue. An observer behind N waiting addresses gets a slot within about N / `observer_slots` minutes.

One IPv6 allocation still has more addresses than the queue, and then locked everyone else out. So networks (IPv4 /16, IPv6 /32) take turns, and a
full queue drops a source of the network with the most. Any number of addresses in one other network now delay an observer by one lease, 60 s.

**Still open.** The wait grows with the number of hostile networks, and with the hostile addresses in the observer's own. No rule can remove that:
a relay knows only the identity and the address of an observer, so N hostile ones look like N honest ones, and one of N waits for N / slots leases.
Shorter leases would give it a slot sooner, for the same part of the time.

**Cost.** An address that stops dialing at the head of the queue holds up the others for 5 s. Many honest observers in one network share one turn.

**Tests.** `observer_gets_its_turn_beside_more_hostile_sources_than_slots` and `observer_waits_one_lease_beside_any_number_of_sources_of_another_network` in `crates/peers/tests/rules/observer_queue.rs`.
`observer_is_admitted_soon_beside_any_number_of_hostile_sources` is expected to fail.
