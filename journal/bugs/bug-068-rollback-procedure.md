# Bug 68: A rollback left sentries at the old finality, and applied pending rosters too early

**Found by** a language model testing the operator's procedures.

**How it showed.** Sentries that were reset before their trusted private node were back at finality 20 after a reset to 10, and the validator got no new
block. After a reset from height 1000 to 100, rosters for heights 500 and 600 both applied at 101, and a node that was to leave at 500 missed block 102.

**Cause.** A sentry took the old finality again from the private node that was not reset yet, and ignored the lower one afterwards. The stored rosters have
a height of their own, which only rose, and `finality reset` left it.

**Fix.** A sentry stores each trusted peer's latest finality. After its own reset it ignores that value until it changes. `finality reset`
lowers the rosters' height too, so rosters for later heights are pending again. Deriving that height from the finality at each start was rejected unbuilt:
headers also advance it, and a restart would then undo a roster change.

**Cost.** A sentry stores one more value for each trusted peer. A roster that has expired does not return after a rollback: the oldest remaining one applies.

**Tests.** `reset_sentry_ignores_the_finality_of_a_peer_that_is_not_reset_yet` in `crates/protocol/tests/rules/old_blocks.rs`,
`roster_for_a_height_above_a_finality_reset_is_pending` in `crates/relay/tests/node/rosters.rs`, and `rosters_are_pending_again_after_a_rollback` in
`crates/peers/tests/rules/roster_history.rs`.
