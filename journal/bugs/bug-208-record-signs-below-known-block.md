# Bug 208: An incomplete record signed below a known block that it lacked

**Found by** a language model reading the fix of [bug 15](bug-015-signing-record-tied-to-path.md).

**How it showed.** A record and its `.location` file returned to a copy with block 1, and the relay knew the key's block 3. Any bytes for
block 2, or for another block at height 3, got 200.

**Cause.** Only the nearest earlier block was compared with the record, and only if a higher header had been posted.

**Fix.** The key's next 256 known blocks from the published height are compared too, whatever the headers say (`list_adjacent_signed_blocks`).

**Cost.** After a reorg or a rollback, a key that has lost its record signs nothing new up to its highest known block. Another key must be
scheduled there. With a separate signer, such a publish takes one more round trip.

**Tests.** `an_earlier_copy_of_a_record_refuses_the_heights_up_to_a_block_that_it_lacks` and
`a_complete_record_signs_the_tip_of_a_reorg_before_its_header` in `crates/relay/tests/node/signing_records.rs`.
