# Bug 35: A slow moment stopped the downloads of one producer for minutes

**Found by** a language model testing delivery.

**How it showed.** A relay whose validator lagged by over 16 heights had 5 Mbit/s for 10 s. With the link healthy again, it fetched none of the next 25 blocks.

**Cause.** Each witness advanced its signer's clock by twice its length divided by the momentary uplink estimate: 134 s for 40 MiB. Witnesses far
above the latest header are refused while that clock is ahead. The clock for downloads on behalf of peers had the same cost.

**Fix.** One witness costs at most one deadline, on both clocks, so a refusal ends within a deadline of the fault.

**Cost.** A signer's speculative witnesses can take more than half of a link on which each takes over half a deadline. They keep their lower priority.

**Test.** `slow_uplink_does_not_stop_downloads_far_above_the_latest_header` in `crates/protocol/tests/rules/signer_isolation.rs`.
