# Bug 496: `network report` counts the witness of a replaced producer

**Found by** a language model that wrote none of the code, testing the operator's tools.

**Symptom.** After a failover with the same block hash, a block that no validator could read was on time at every member.

**Cause.** Timelines were matched by height and block hash alone.

**Fix.** A timeline counts only if neither the schedule nor the header names another producer, at the reporting relay and at each member.

**Cost.** None.

**Open.** A summary names no producer. So a member on 0.5.0, or one that has neither the failover nor the new header, still claims the replaced witness.

**Test.** `does_not_count_the_witness_of_a_replaced_producer` in `crates/relay/tests/node/network_reports.rs`.
`does_not_count_a_replaced_witness_at_a_member_that_has_missed_the_failover` is an expected failure.
