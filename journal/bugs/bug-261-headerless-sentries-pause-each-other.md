# Bug 261: Withheld witnesses of many signers paused the links between sentries without headers

**Found by** a language model testing floods on real processes.

**How it showed.** 30 future producers each announced 30 withheld witnesses a second as live. Within 12 s, sentries without `trusted_peers` charged each other 1.9 MiB and paused reads.
The present producer's blocks then reached nobody within 5 s.

**Cause.** The limits of [bug 184](bug-184-live-future-witnesses-pause-relays.md) apply to witnesses far above the latest header, and so to none at a node without headers.

**Fix.** Such a node counts the live witnesses of the last minute that it has not completed. From 128 on, the limits apply to every signer that has one of them (`is_withholding` in `crates/transfer/src/admission.rs`).

In the runs whose counters were read, the sentries charge each other nothing. Five runs on a machine with a load of 30 to 40 on 20 cores had 0, 0, 1, 3 and 6 late reads of 30, and one of those took over 5 s.
In virtual time, the same flood through three sentries leaves all ten blocks under 0.2 s. So the late reads may be due to the CPU time for 900 announcements a second. That was not confirmed on an idle machine.

**Cost.** A node without headers that fails to complete 128 honest witnesses in a minute takes only about three a second as live, until it has fetched them or the minute ends.

**Tests.** `live_witnesses_of_many_signers_exhaust_no_budget_between_nodes_without_headers` in `crates/protocol/tests/rules/excess_commitments.rs`.
`blocks_of_a_fast_chain_stay_live_at_nodes_without_headers` checks that an honest chain is not limited.
