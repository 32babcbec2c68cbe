# Bug 219: a stalled witness delayed the next block at a private node

**Found by** `sentries/late-schedule-and-crash`, one of the late scenarios of [bug 76](bug-076-late-blocks.md). A language model traced it. Figures are simulated, in ms.

**How it showed.** One sentry of a private node crashed in mid-block, and the other got that block's schedule 2 s late. The next block took 1,725.

**Cause.** A missed witness stopped being live only if most peers held it. Here the only peer did not. With its first chunk the stalled download was live again and,
being older, filled the request window. The sentry served it as catch-up, at a tenth of its rate, so the node requested nothing of the new block for 600 ms.

**Fix.** A download that is stalled at or after its deadline is missed, whatever the peers hold (`update_class` in `crates/transfer/src/lifecycle.rs`). The block takes 1,002.

**Cost.** If a producer stalls beyond the deadline and resumes, its next witness now goes first. On 18 corpus cases of 60 nodes from seed 9200000, no family's median moved by 2%, and
goodput under overload stayed at 0.86 and 0.70. Of 2,000 sweep seeds from 9100000, the same 41 have a late block; 182 of 44,318 blocks were late before, and 187 with this fix and that of bug 204.

**Tests.** That scenario, and `stalled-witness-behind-a-sentry` in `crates/simulator/tests/promises/regressions`: 1,729 before, 1,126 after.
