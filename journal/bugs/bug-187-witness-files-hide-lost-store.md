# Bug 187: restored witness files made a lost store look intact

**Found by** a language model reading the start-up code while testing the operator's procedures.

**Symptom.** A producer started with `bodies/`, but without `state.redb`, its lock file and the start marker, as after a move to another
machine. It reported no loss and caught up by the rules for an intact disk, although its choices for other producers were gone.

**Cause.** The start restores the commitments of published witnesses. A store with entries and no record of a loss counts as intact.

**Fix.** Any witness file shows that a missing store was lost. A published witness without its commitment shows a loss in an existing store.

**Cost.** A relay that exits after it has written a witness, but has failed to write its commitment, also catches up by the stricter rules.

**Test.** `witness_files_reveal_a_lost_store_without_a_start_marker` in `crates/relay/tests/node/restored_stores.rs`.
