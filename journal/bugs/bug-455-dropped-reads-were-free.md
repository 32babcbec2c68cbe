# Bug 455: the reads that a connection's end dropped were free

**Found by** a language model that wrote none of the code, reviewing it.

**Symptom.** In a test on a real process, the frames behind one that caused a ban were read and never charged. From the code, so were the reads that an I/O thread finished after a close.

**Cause.** The core ignores the frames of a connection that it has closed, and the driver dropped a finished read without its connection.

**Fix.** The driver reports all three kinds with the identity: the rest of a batch, finished reads that wait for an earlier one, and reads that finish later.
Charging them as useless would pause an honest peer for over a minute, because its read-ahead can be 2.8 MiB. So the bytes that its useful chunks have earned, which bound the read-ahead, pay first.

**Cost.** One map lookup for each frame. Not timed.

**Tests.** `charges_the_frames_behind_one_that_ends_the_connection` in `crates/relay/tests/node/floods.rs`, and `dropped_reads_pause_only_beyond_what_useful_chunks_have_earned` in `crates/peers/tests/rules/budgets.rs`.
No test forces a close while an I/O thread reads.
