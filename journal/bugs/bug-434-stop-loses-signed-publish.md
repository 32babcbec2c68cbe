# Bug 434: A stop left a publish signed, but neither announced nor stored

Found by a language model that wrote none of the code, testing the clients and embedding.

**Symptom.** A node dropped its publish and called `shutdown`, which succeeded. In 8 to 11 of 40 trials the block was signed and its witness was gone.

**Cause.** The stop waited for a publish only from its signature's arrival to its commitment's record.

**Fix.** `PublishTracker` counts a publish from before its signature's request until its body is stored. A stop refuses further signatures, and waits 2.5 s for those publishes while the driver runs.
If one is unfinished at the end, `shutdown` gives `StopTimeout`, because a signer that does not reply may have signed.

**Cost.** A stop during a publish whose signer or disk hangs keeps the driver for 2.5 s instead of at most 1.5 s. Its bound is still 3.5 s.

**Test.** `shutdown_completes_a_dropped_publish_and_is_not_ready_meanwhile` and `shutdown_does_not_succeed_while_a_publish_waits_for_its_signature` in `crates/relay/tests/node/embedding.rs`.
