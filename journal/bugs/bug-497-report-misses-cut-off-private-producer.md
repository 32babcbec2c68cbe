# Bug 497: `network report` misses a cut-off private producer

**Found by** a language model that wrote none of the code, testing the manual's procedures.

**Symptom.** Every read took 5.1 s, and the report had all members within 42 ms, with no finding.

**Cause.** Times count from the first announcement at a member, and a private producer is none.

**Fix.** *Late announcement* names a producer whose block misses the deadline when counted from its header at the reporting relay. The times keep their origin, because a header may precede the publish.

**Cost.** A reporting relay without headers cannot see the delay.

**Test.** `names_a_producer_whose_announcement_came_long_after_the_header` in `crates/relay/tests/node/network_reports.rs`.
