# Bug 347: a majority of the recipients fakes the spread

**Partly open. Found by** a language model that reviewed release 0.5.0, in a patched simulator.

**Symptom.** With 33 liars among 48 recipients, a block took 3.2 s. A faulty fifth within the producer's nearest two fifths gets that many in one block of 250.

**Cause.** A chunk with 27 of 48 offers counted as not lost, and the majority's completion ended the scatter. But the sample is designed to be half faulty.

**Fix.** A chunk that a quorum of six responsive recipients has lacked for 190 ms is repeated from the idle uplink, and pushed on, whatever the others claim. Each such recipient gets the chunk that was sent least recently
among those that it lacks. The scatter lasts while such chunks remain, for up to 750 ms after the majority's completion.

**Cost.** Six slow or lying recipients can keep a producer's idle uplink busy for that long. [The decision](../influence-of-peers.md) has the figures, and what remains: 33 liars can still make a block late by 0.2 s, inverted offers by 0.6 s, and over 40 liars by seconds.

**Tests.** `chunks_that_a_quorum_lacks_are_repeated_whatever_the_other_recipients_claim` in `crates/transfer/src/scatter/tests.rs`, and `scenarios/attacks/false-spread.toml`.
