# Bug 498: `network report` counts restarted members as missing

**Found by** a language model that wrote none of the code, testing the manual's procedures.

**Symptom.** After a rolling restart the report said "0 of 5 blocks reached two thirds" and "Slow network", although all members had been on time.

**Cause.** A member without a timeline counted as infinite, also if it had lost the timeline.

**Fix.** Such a delivery is *unknown*. It has its own count, and the other figures and the findings omit it.

**Cost.** A member that was down at the publish, and has not fetched the witness, is also unknown.

**Test.** `names_paused_and_restarted_members_and_counts_a_stopped_one_as_infinite` in `crates/relay/tests/node/network_reports.rs`, and `omits_members_without_a_timeline_after_a_restart_from_the_figures` in `crates/relay/src/network_report/tests.rs`.
