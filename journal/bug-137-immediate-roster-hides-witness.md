# Bug 137: A roster without an effective height hid older witnesses

**Found by** a language model testing the fixes of bugs 46 and 82 on real processes.

**How it showed.** After a witness of 20 MiB, a roster without `effective_height` lowered the limit to 16 MiB. A returning private validator never got that
witness, although its sentry served it.

**Cause.** Such a roster applies from height 0. Since bug 46 a private node takes its sentries' limits, and so refused the commitment.

**Fix.** The sentries' limits govern a private node's publishes, and can only raise the limit on what it receives (`get_max_received_len` in
`crates/peers/src/rosters.rs`). Its sentries forward no oversize witness anyway.

**Open.** A roster member that has such a roster before it catches up refuses the older witness, as in the previous release. Storing the height
at which the roster arrived was rejected unbuilt: a node that was offline does not know that height.

**Cost.** A faulty sentry and the producer together can give a private node a witness between the roster's limit and its own.

**Tests.** `roster_without_an_effective_height_hides_no_older_block_from_a_private_node` in `crates/protocol/tests/rules/private_nodes.rs`.
Its counterpart `..._from_a_returning_member` is an expected failure.
