# Bug 451: readers' event streams delayed the validator

**Found by** a language model that wrote none of the code, testing the clients on real processes.

**Symptom.** Beside 60 read-only connections that replayed the event stream in a loop, a publish and a read of 60 MiB took over 2 s instead of 0.1 s.

**Cause.** Only a reader's handler counted toward the readers' tenth of the API's thread. The stream's body encodes its events after the handler has returned.

**Fix.** The body takes turns under the same throttle, with up to 32 events in one turn and one write. Readers' other bodies are complete when their handler returns, or are paced witnesses.

**Cost.** A turn waits for the timer's resolution, so readers together replay at most about 30,000 events a second. The validator's stream is unchanged.

**Test.** `event_stream_counts_toward_the_share_of_the_thread` in `crates/relay/src/api/access.rs`.
