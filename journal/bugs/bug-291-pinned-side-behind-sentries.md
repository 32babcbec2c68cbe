# Bug 291: a pinned side does not pass sentries that have accepted the other one

**Open. Found by** a language model in the [independent check](../independent-check-0.5.md), on real processes. It was reproduced in virtual time.

**Symptom.** After an equivocation, a private node or a follower pins one side. Its read stays `unavailable`, although a roster node holds that side.

**Cause.** All of its sentries or gateways have accepted the other side, and a node fetches and serves only its own.

**Why it is not fixed.** Every byte for such a node passes one of those relays, and P1 says that a node neither caches nor serves a second witness of a block. P3 exempts the block.
A public node that has accepted the other side cannot get this one either.

| Option | Why not |
|---|---|
| The sentry holds the pinned side in memory, and serves it only to that peer | It is a second witness at that node. A private peer, or any follower, could make it fetch and serve one |
| The sentry replaces its choice | Its own validator or peers may already have the first side |
| The node dials a holder | It would reveal its address, and no roster node admits it |
| A tunnel through the sentry, with TLS between the two ends | A new transport with its own admission and budgets, for a block whose producer is provably faulty |

**Workaround.** `witness-relay import` at the node takes the pinned side's bytes. So does a further sentry that has accepted neither side, and trusts the node.

**Tests.** In `crates/protocol/tests/rules/pinned_sides.rs`: the expected failures `private_node_gets_its_pinned_side_although_its_sentry_has_accepted_the_other` and
`follower_gets_its_pinned_side_although_its_gateway_has_accepted_the_other`, and `pin_gives_a_sentry_or_gateway_no_second_witness_and_permits_an_import`.
