# Bug 107: `timeline` dropped the blocks of the current turn

Found by a language model testing the operator's tools.

**Symptom.** After 12 turns, half of the latest 90 blocks had no timeline, while one from 1,000 heights earlier did.

**Cause.** The signer with the most timelines lost one. That stops a flood of future heights, but in plain use it is the current producer.

**Fix.** A timeline that is 256 heights below the latest header, or as old as that many blocks, goes first. The earlier rule applies if
there is none.

**Cost.** None.

**Test.** `keeps_the_current_turn_after_many_producers` in `crates/protocol/src/timelines.rs`.
