# Bug 82: An expired roster's witness limit was forgotten

**Found by** a language model testing the operator's tools.

**How it showed.** Version 2 lowered the limit from height 5, and version 3 followed. A returning validator never got the larger, valid witness of height 2.

**Cause.** When version 1 expired, the limit of version 2 covered all lower heights.

**Fix.** The stored rosters keep the highest limit of the expired ones, which counts below the oldest roster as described for bug 70. A list of all past limits
was rejected unbuilt: it grows without bound, and for past heights it matters only that no valid witness is refused.

**Cost.** One more field in the stored rosters.

**Test.** `witness_within_the_limit_of_an_expired_roster_stays_valid` in `crates/peers/tests/rules/roster_history.rs`.
`restart_changes_neither_the_active_roster_nor_the_limit_at_any_height` had the wrong limit as its expected value, and now expects the expired roster's.
