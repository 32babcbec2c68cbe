# Bug 7: a shared sentry takes the faster validator's finality

**Found by** three language models, testing operators' procedures, commitments and recorded histories.

**Symptom.** A sentry missed some blocks, and took finality from one of its two validators. The other never got those blocks, although
public nodes served them.

**Cause.** The sentry admitted no commitment at or below its finality, and a private node has no other source.

**Fix.** The lookups of [bug 6](bug-006-old-witness-unreadable.md). A sentry without a digest of an earlier choice waits for all its peers'
replies, for up to 1 s. If they show two sides it takes neither, and passes on the proof.

**Options.** The lowest finality among the trusted peers would stop for good when one validator is retired, and does nothing for an
untrusted private peer or a mesh neighbor. It was not built.

**Cost.** Such a read takes 200 ms and two round trips longer.

**Tests.** `shared_sentry_serves_the_slower_validator_below_the_finality_of_the_faster` in `crates/protocol/tests/rules/old_blocks.rs`.
