# Bug 269: one faulty sentry raised the witness limit beyond the memory cache

**Found by** a language model testing faulty peers on real processes. The fix of bug 46 caused it.

**Symptom.** The roster allowed 64 MiB. One of two sentries, which was also a producer, reported a limit of 4,096 MiB and served a witness of
1,536 MiB. Its private node's peak resident memory rose from 282 to 1,609 MiB.

**Cause.** A private node took the highest limit that any sentry reported, and a body is reserved whole even if it exceeds the memory cache.

**Fix.** A limit above both `memory_cache_mib` and the node's own limit needs the reports of two configured peers (`cap_limits` in
`crates/roster-exchange/src/witness_limits.rs`). A peer's last report still counts after it has disconnected. The quorum depends on the configuration and
not on the connections, so the sentry that connects first does not decide alone. The same run now stays at 282 MiB, also with a witness of 250 MiB.

**Rejected.** Applying such a limit only to blocks with a header: a faulty producer can make a block with a header.

**Cost.** A node with one configured peer trusts that peer's limit, as before.

**Still open.** If a roster's limit is that high and only one of several sentries has reported it since the node's start, the node cannot tell that from
a lie. It refuses the larger witnesses until a second sentry reports the limit, or its own `max_witness_mib` allows them. A fix needs the signed roster
as proof, which a private node does not have.

**Tests.** In `crates/protocol/tests/rules/private_nodes.rs`, from `one_sentry_of_two_raises_no_limit_above_the_memory_cache` to the expected failure
`private_node_takes_a_limit_above_its_memory_cache_from_its_only_honest_sentry`.
