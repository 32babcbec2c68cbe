# Bug 70: A joining node applied a pending roster's limit at once

**Found by** a language model testing the operator's procedures.

**How it showed.** A node whose `roster_file` lowered the limit to 16 MiB from height 100 did not get 20 MiB at height 2.

**Cause.** The oldest known roster also covered all heights below its `effective_height`.

**Fix.** The limit of those heights is unknown, so the highest that may have applied counts: the configured one, that roster's, or an expired roster's
(`get_own_limit` in `crates/peers/src/rosters.rs`). The configured limit alone would be wrong in the common case of a roster that repeats a higher limit.

**Cost.** A node that lacks the roster of a height can accept a publish that the others find too large.

**Test.** `joining_node_applies_no_lower_limit_before_its_height` in `crates/peers/tests/rules/roster_history.rs`.
