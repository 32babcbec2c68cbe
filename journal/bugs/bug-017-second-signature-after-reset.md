# Bug 17: `finality reset` and `force-ready` permitted a second signature

Known from the manual's warnings. A language model testing suspected faults showed both on real relays.

## `finality reset`

**Symptom.** After a reset, other bytes for a block that had been final got 200.

**Cause.** The signing record replaced final entries by one height, and the reset lowered that height.

**Fix.** The record keeps final entries while it has at most 16,384, and has two heights. A reset lowers the finalized height. Nothing
lowers the pruned height, the highest of any removed entry. Keeping all entries was rejected: a start loads the whole file, and a
single producer would add 16 million a year. Format 1 has no entry at or below its finalized height, so that becomes its pruned height.

**Cost.** A record grows to about 8 MB of rows. After a rollback below the pruned height, another key must sign those heights, and
the command says so.

**Tests.** `refuses_other_bytes_for_a_formerly_final_block_after_a_reset` and
`a_reset_does_not_reopen_the_heights_that_format_1_has_pruned` in `crates/relay/tests/node/signing_records.rs`, and
`bounds_final_entries_and_refuses_their_heights_also_after_a_reset` in `crates/relay/src/storage/signing_record.rs`.

## `force-ready`

**Symptom.** After a disk loss and `force-ready`, a producer signed other bytes for a block that its stopped peer had accepted.

**Cause.** The command confirmed every height, for accepting and for signing alike.

**Fix.** It now waives only the wait before accepting. Catch-up continues, and a signature needs its quorum
([bug 154](bug-154-forced-backups-confirm-each-other.md)). A forced node with an empty disk does not report itself as ready, or a second restored node would return that claim to it. No rule
can do more: an empty disk with unreachable peers looks like a first start, so the default refuses.

**Cost.** A producer cannot sign while all of its peers are down, and a new network with half of a producer's peers missing needs a
smaller roster or peer list, not `force-ready`.

**Test.** `forced_readiness_permits_no_signature_while_a_peer_is_unheard` in `crates/commitment-store/tests/rules/lost_choices.rs`.
