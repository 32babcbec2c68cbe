# Bug 540: a rollback waits for each step of a long view

**Found by** a language model that wrote none of the code, testing the fixes of storage.

**Symptom.** A rollback took 2.9 s behind a view of 100,000 headers.

**Cause.** Since bug 531 a higher epoch waits until earlier views have applied. Those paused after each batch, and waited for a commit after each 2,048 headers and each step of finality.

**Fix.** While a rollback waits, a view applies its rest without pauses or commits: 1.25 and 1.38 s against 2.86 and 2.72 s (one loaded machine, RAM disk, alternating runs). A rollback after the same view took 1.1 to 1.8 s.
Skipping the headers that the rollback removes was rejected: it can still be refused, and a crash before its commit would leave a part of the view.

**Cost.** The rest of the view occupies the API's thread without a pause, and its records are in memory together, about 1.5 KiB for each header.

**Test.** `rollback_waits_for_no_steps_of_a_long_view` in `crates/relay/tests/node/headers.rs`.
