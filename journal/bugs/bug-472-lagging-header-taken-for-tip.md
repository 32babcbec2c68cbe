# Bug 472: a relay took a lagging validator's header for the tip

**Found by** a language model that wrote none of the code, testing sentries and follower groups on real processes.

**Symptom.** While the consumer of a gateway or the validator of a sentry replayed the chain, the nodes behind it lacked blocks: those of an outage
if the lag exceeded 256 heights, and every further block of a key once it exceeded 2,048 blocks of that key. Rule tests showed two more cases:
a sentry refused the fifth block of a height, and what a signer's rate limit had refused was not requested again.

**Cause.** Four limits against a signer that floods future heights applied whenever the latest header was fresh. They rely on the node's own header to recover what they refuse.

**Fix.** They apply only while `Chain::get_tip_height` has a value: within the last 10 s, a block's header and its announcement have arrived together.
Otherwise the node behaves like one without a validator. [tip-detection.md](../tip-detection.md) has the options.

**Cost.** A signer's rate limit alone bounds it at a lagging node, and at any node after 10 s in which no block was announced near its header.

**Tests.** From `node_with_lagging_headers_recovers_the_blocks_of_an_outage` to the end of `crates/commitment-store/tests/rules/reconciliation.rs`.
