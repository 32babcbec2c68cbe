# Bug 115: SIGTERM was ignored during a long start

Found by a language model testing the operator's procedures.

**Symptom.** With 131,060 stored commitments, a start took 12 s, and so did a stop during it. The manual promises 5 s.

**Cause.** The stores were loaded on the thread that polls the signals.

**Fix.** A relay and a signer load them on another thread, and exit without it at a signal. A start is safe against a crash at any point.

The start itself takes as long as before. It verifies every stored signature, as promised, and is short if the node gets finality.

**Cost.** None.

**Test.** `stops_at_a_signal_while_its_start_waits_for_the_disk` in `crates/relay/tests/node/disk_faults.rs`.
