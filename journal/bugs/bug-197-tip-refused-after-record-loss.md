# Bug 197: A key with an incomplete record refused the tip after a failover

**Found by** a language model testing the fix of [bug 15](bug-015-signing-record-tied-to-path.md).

**How it showed.** A key whose record had been given up got height 31 in a failover. The replaced producer's header 33 arrived after
header 31, and every publish of block 31 got 503.

**Cause.** The header that arrived last counted as the chain's height, although its producer was descheduled.

**Fix.** `has_chain_passed` ignores the headers of descheduled producers.

**Cost.** The check still has no upper bound: a final block of an earlier turn may be the only proof that the record is incomplete.
Until its next signature, such a key cannot publish a block that the chain has really passed.

**Tests.** `an_incomplete_record_signs_the_tip_below_the_headers_of_a_replaced_producer` in `crates/relay/tests/node/signing_records.rs`.
