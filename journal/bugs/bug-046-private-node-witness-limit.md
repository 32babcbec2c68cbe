# Bug 46: Private nodes ignored the roster's witness limit

**Found by** a language model testing the operator's procedures.

**How it showed.** With `max_witness_mib = 16` in the roster, a private producer's 20 MiB got 200 and reached nobody. With 160, a private validator did not get 130 MiB.

**Cause.** A private node has no roster, and nothing told it the limit.

**Fix.** A node with rosters sends its limits by height to each private peer, configured peer and observer, on connecting and after each change. A node
with `peers` and no `listen_address` applies, at each height, the highest limit among its connected peers, so one faulty sentry of two cannot
stop delivery. A peer that reports none, or whose roster is not newer than the node's own, counts with the node's own limit. The frame precedes
the first reply of catch-up, so nothing needs to be stored.

Having the private node download the signed roster was rejected unbuilt. It needs `roster_authorities` there, and does nothing for unsigned rosters.

**Cost.** Tag 4 of the `Roster` frame, which the previous release skips. A faulty sentry can raise its private node's limit, up to the memory cache (bug 269). A lower limit
applies only when all connected sentries report it.

**Tests.** `private_node_takes_a_lower_limit_from_its_sentries` and `private_node_takes_a_higher_limit_although_one_sentry_reports_a_lower_one` in
`crates/protocol/tests/rules/private_nodes.rs`.
