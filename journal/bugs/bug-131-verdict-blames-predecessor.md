# Bug 131: a verdict without a root blames the replaced producer

**Found by** a language model testing the fixes to verdicts. No release had it.

**Symptom.** `invalid` during the streamed read of a successor's witness, or after a restart, named the honest predecessor.

**Cause.** The fix of bug 22 ignored a read in progress, and took a restored commitment for the only one that could be meant.

**Fix.** The scheduled producer's witness is a candidate too in both cases, so the verdict is refused as ambiguous.

**Cost.** More verdicts after a failover with the same block hash need `witness_root`.

**Tests.** `verdict_that_may_mean_the_successor_does_not_blame_the_replaced_producer` in `crates/commitment-store/tests/rules/verdicts.rs`.
