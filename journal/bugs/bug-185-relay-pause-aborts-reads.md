# Bug 185: A pause of the relay aborted the responses of clients that were reading

**Found by** a language model that saw `completes_every_one_of_300_concurrent_reads_from_disk` fail on a loaded machine.

**How it showed.** A read ended with an incomplete body. With the relay stopped repeatedly for 2.3 s, that test failed in 5 of 6 runs.

**Cause.** When all 64 response slots are taken, a waiting request closes a response that has been idle for 2 s. The idle time included the time in
which the relay itself did not run, and so gave the client nothing to read.

**Fix.** Idle time is measured on a clock to which a pause adds at most 200 ms (`RunTimeClock` in `crates/relay/src/api/pauses.rs`).

**Failed attempt.** At first the waiting request took the lateness of its own timer off every response's idle time. With the same pauses, the test then passed in 6 of 6 runs.
That missed a pause during which no request waited, or at whose end a slot was free.

**Cost.** After a pause, a client that has really stalled keeps its slot for up to 2 s more.

**Tests.** `pause_of_the_relay_does_not_count_as_idle_time` and `pause_without_a_waiting_request_does_not_count_as_idle_time` in `crates/relay/src/api/response_slots.rs`.
