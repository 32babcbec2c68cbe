# Bug 29: A validator that moved behind sentries kept dialing public nodes

**Found by** a language model testing the operator's procedures.

**How it showed.** A public producer lost `listen_address` and `roster_file`, got two sentries, and kept its data directory. It dialed all other
public nodes, which saw its address.

**Cause.** A node counted as private only if no admitted roster listed it. The stored previous roster still did.

**Fix.** The configuration decides. A node with `peers` and no `listen_address` dials only those peers, whatever a stored roster, its `roster_file`
or its validator says (`crates/protocol/src/topology.rs`). Ignoring stored rosters without a `roster_file` was rejected unbuilt: public nodes may get theirs through the API.

**Cost.** A roster member that has `peers` and no `listen_address` no longer dials other members. It needs a `listen_address`, or no `peers`.

**Tests.** `node_that_moved_behind_sentries_dials_no_node_of_its_stored_roster` in `crates/protocol/tests/rules/private_nodes.rs`, and with real processes
`node_without_a_listener_dials_only_its_sentry_and_takes_its_limit` in `crates/relay/tests/node/rosters.rs`.
