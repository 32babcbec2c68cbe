# Bug 137: A roster without an effective height hid older witnesses

**Found by** a language model testing the fixes of bugs 46 and 82 on real processes.

**How it showed.** After a witness of 20 MiB, a roster without `effective_height` lowered the limit to 16 MiB. A returning private validator never got that
witness, although its sentry served it.

**Cause.** Such a roster applies from height 0. Since bug 46 a private node takes its sentries' limits, and so refused the commitment.

**Fix.** The sentries' limits govern a private node's publishes, and can only raise the limit on what it receives (`get_max_received_len` in
`crates/peers/src/rosters.rs`). Its sentries forward no oversize witness anyway.

A roster member that got such a roster before it caught up also refused the older witness, as in the previous release. A node that was offline
does not know the height at which a roster was issued, but the next live witness bounds it. So whenever a roster lowers a limit, the node stores the
replaced one, and applies it to what it receives up to the height of that witness (`ReplacedLimit`). For an empty disk, the replaced limit is
the configured one, unless the roster has version 1.

**Cost.** A faulty sentry and the producer together can give a private node a witness between the roster's limit and its own. A faulty producer can
use the replaced limit up to the height of the first witness that it announces after the roster's arrival. A node cannot apply the limit of a
roster that it never had.

**Tests.** The three `roster_without_an_effective_height_...` tests in `crates/protocol/tests/rules/private_nodes.rs`.
