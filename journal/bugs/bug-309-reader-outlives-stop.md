# Bug 309: Without a free descriptor, the reader of bodies outlived a stop

**Found by** a language model that wrote none of the code, reviewing 0.5.0.

**Symptom.** A stop took its whole timeout, and an embedded relay returned `StopTimeout`.

**Cause.** The reader slept and queued each failed read again, also after the queue was closed.

**Fix.** The pause ends at the close, and so does the reader. Until then it still retries every 100 ms: no other read could open its file either.

**Cost.** None.

**Test.** `stops_in_time_while_a_read_for_a_peer_waits_for_a_descriptor` in `crates/relay/tests/node/storage.rs`.
