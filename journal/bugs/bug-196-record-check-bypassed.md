# Bug 196: A key with an incomplete record signed a passed block again

**Found by** a language model testing the fix of [bug 15](bug-015-signing-record-tied-to-path.md).

**How it showed.** The key had lost its record, its block 10 was known, the only holder of block 11 was down, and header 12 was posted.
Other bytes for block 11 got 200 if header 11 was not posted yet, or if the separate signer paused for 1.5 s.

**Cause.** The check required the block's own header. It also took a failed query to the signer as proof that the record has a block.

**Fix.** A higher header suffices (`has_chain_passed`). The query has the timeouts of a signature, and its failure is 503 `signer_unavailable`.

**Further bypasses**, from reading that fix. Each got 200 for a block that the lost record may have had:

| Bypass | Fix |
|---|---|
| A repeated publish added the nearest known block to the new record, which then looked complete | The entry is stored as `imported/`. It excludes other bytes, but proves nothing about other blocks, until the former record is merged |
| A block that replaced another counted as the tip until its own header and then a higher one arrived | Below any header it is refused, unless the key's last known block is final and the latest header is not above it |
| The relay remembered its own requests, answered or not, in place of asking a signer that had lost its record since | The signer is always asked (`FindUnrecorded`) |
| Before the first header after a start, no block counted as passed | Until then, a commitment at a higher height counts |

**Cost.** A key with an incomplete record publishes the tip of a reorg only after its header, and after its last known block is final.
With a separate signer, the publish of a passed or replacing block takes one more round trip. The tip itself remains part of bug 15.

**Tests.** In `crates/relay/tests/node/signing_records.rs`: the tests whose names have `an_incomplete_record`,
`a_repeated_publish_does_not_complete_a_record`, `the_former_record_completes_one_with_a_repeated_publish` and
`a_running_relay_notices_that_its_signer_has_lost_the_record`. `an_incomplete_record_signs_the_tip_of_a_reorg_before_its_header` asserted the second
bypass. Its successor expects 503 there, and 200 after the header and finality; a complete record still signs at once.
