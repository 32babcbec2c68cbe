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

**Still open.** The wait grows with the number of hostile addresses, and an address beyond 4,096 waiting ones is not queued. No rule can remove that:
a relay knows only the identity and the address of an observer, so N hostile addresses look like N honest ones.

**Cost.** An address that stops dialing at the head of the queue holds up the others for 5 s.

**Tests.** `observer_gets_its_turn_beside_more_hostile_sources_than_slots` in `crates/peers/tests/rules/observer_queue.rs`.
`observer_is_admitted_soon_beside_any_number_of_hostile_sources` is expected to fail.
